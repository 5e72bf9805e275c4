package io.leeway.protocol.wire;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The kinds of message in one family, each with a tag that never changes. Between two processes a
 * message is:
 *
 * <pre>
 * | the oldest version that can read it (1) | the sender's version (1) | tag (1) | fields |
 * </pre>
 *
 * Inside another format it is only the tag and the fields.
 */
public final class MessageCodec<M extends MessageCodec.Message> {
  /** The two versions and the tag. */
  public static final int HEADER_BYTES = 3;

  /** Something that can write its own fields. */
  public interface Message {
    void write(WireWriter out);
  }

  private final int oldestVersion;
  private final int oldestWriter;
  private final Map<Class<?>, Integer> tags = new HashMap<>();
  private final Map<Integer, Function<WireReader, ? extends M>> readers = new HashMap<>();

  /** Creates a family whose two ends must have the same version. */
  public MessageCodec() {
    this(Versions.CURRENT, Versions.CURRENT);
  }

  /**
   * Creates a family whose layout has stood since an earlier version, and whose writers may be old.
   */
  public MessageCodec(int oldestVersion, int oldestWriter) {
    this.oldestWriter = oldestWriter;
    this.oldestVersion = oldestVersion;
  }

  public <K extends M> MessageCodec<M> with(int tag, Class<K> kind, Function<WireReader, K> read) {
    if (readers.putIfAbsent(tag, read) != null) {
      throw new IllegalArgumentException("two kinds of message have the tag " + tag);
    }
    tags.put(kind, tag);
    return this;
  }

  /** Writes the tag and the fields. */
  public void write(M message, WireWriter out) {
    out.octet(requireNonNull(tags.get(message.getClass())));
    message.write(out);
  }

  /** Reads the tag and the fields. */
  public M read(WireReader in) {
    Function<WireReader, ? extends M> reader = readers.get(in.octet());
    if (reader == null) {
      throw new MalformedMessageException("an unknown kind of message");
    }
    return reader.apply(in);
  }

  public byte[] encode(M message) {
    return encode(message, message);
  }

  /** Encodes a message whose fields something else writes. */
  public byte[] encode(M message, Message fields) {
    WireWriter out = new WireWriter().octet(oldestVersion).octet(Versions.CURRENT);
    fields.write(out.octet(requireNonNull(tags.get(message.getClass()))));
    return out.toBytes();
  }

  /**
   * Decodes all of the remaining bytes.
   *
   * @param maxElements in all of the message's lists together
   * @throws MalformedMessageException if they are not one message of this family, in a version that
   *     this build can read
   */
  public M decode(ByteBuffer bytes, int maxElements) {
    return WireReader.decode(
        bytes,
        maxElements,
        in -> {
          in.requireVersion(oldestVersion, Versions.CURRENT);
          int writer = in.octet();
          if (writer < oldestWriter) {
            throw new MalformedMessageException(
                "its sender speaks protocol version %d, and the oldest that is read is %d; upgrade it"
                    .formatted(writer, oldestWriter));
          }
          return read(in);
        });
  }

  public M decode(ByteBuffer bytes) {
    return decode(bytes, Integer.MAX_VALUE);
  }
}
