package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A server expression on its way to an agent. Its id is a hash of its bytes, which every process
 * works out for itself. So an id cannot come to mean another expression, whatever is lost, late or
 * restarted.
 */
public final class EncodedExpression {
  private final Bytes bytes;
  private final long id;

  /** It is worked out when it is first wanted, and any thread that does so finds the same. */
  private volatile @Nullable Boolean suitsEveryAgent;

  private EncodedExpression(byte[] bytes) {
    this.bytes = Bytes.of(bytes);
    this.id = ByteBuffer.wrap(Sha256.of(bytes)).getLong();
  }

  public static EncodedExpression of(ServerExpression expression) {
    return new EncodedExpression(ServerExpressionCodec.encode(expression));
  }

  public long id() {
    return id;
  }

  public int length() {
    return bytes.length();
  }

  /** Throws {@link io.leeway.protocol.wire.MalformedMessageException} if this build cannot. */
  public ServerExpression decode() {
    return ServerExpressionCodec.decode(bytes.toArray());
  }

  /** Returns whether an agent that takes no expression in pieces can read it. */
  boolean suitsEveryAgent() {
    Boolean known = suitsEveryAgent;
    if (known == null) {
      known = ServerExpressionCodec.suitsEveryAgent(bytes.toArray());
      suitsEveryAgent = known;
    }
    return known;
  }

  public void write(WireWriter out) {
    bytes.write(out);
  }

  public static EncodedExpression read(WireReader in) {
    return ofBytes(in.bytes());
  }

  public byte[] toBytes() {
    return bytes.toArray();
  }

  /** Throws {@link io.leeway.protocol.wire.MalformedMessageException} if they are too many. */
  public static EncodedExpression ofBytes(byte[] bytes) {
    WireReader.require(
        bytes.length <= ServerExpressionCodec.MAX_BYTES_WITH_LISTS, "an expression is too long");
    return new EncodedExpression(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedExpression that && id == that.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return Long.toHexString(id);
  }
}
