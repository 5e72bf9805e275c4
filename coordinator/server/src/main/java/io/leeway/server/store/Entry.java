package io.leeway.server.store;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes about a key, for the time from one instant until before another.
 *
 * @param owner the token whose share of the disk it counts against
 */
public record Entry(String key, String owner, long fromUs, long untilUs, byte[] body) {
  /** Is shown entries one at a time. */
  public interface Visitor {
    /** Returns whether anything is wanted of a span. If not, its entries need not be read. */
    boolean wants(long fromUs, long untilUs);

    /** Is shown every entry that it wants, and perhaps others that lay beside them. */
    void visit(Entry entry);

    /** Is told that some entries could not be read. */
    void onDamage(String file);
  }

  public void write(WireWriter out) {
    out.text(key).text(owner).signed(fromUs).signed(untilUs - fromUs).bytes(body);
  }

  public static Entry read(WireReader in) {
    String key = in.text();
    String owner = in.text();
    long fromUs = in.signed();
    return new Entry(key, owner, fromUs, fromUs + in.signed(), in.bytes());
  }

  /** Returns about how much memory it takes. */
  public int bytes() {
    return 64 + body.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Entry that
        && key.equals(that.key)
        && fromUs == that.fromUs
        && untilUs == that.untilUs
        && Arrays.equals(body, that.body);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(body);
  }
}
