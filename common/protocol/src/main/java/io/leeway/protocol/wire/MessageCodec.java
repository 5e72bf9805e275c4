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
 * | its version (1) | the sender's newest version (1) | tag (1) | fields |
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

    /** The oldest version that can carry this message without changing its meaning. */
    default int minVersion() {
      return 0;
    }
  }

  /** A decoded message, and the newest version that its sender can read. */
  public record Received<M>(M message, int sendersNewest) {}

  private final Versions versions;
  private final Map<Class<?>, Integer> tags = new HashMap<>();
  private final Map<Integer, Function<WireReader, ? extends M>> readers = new HashMap<>();

  public MessageCodec() {
    this(Versions.SUPPORTED);
  }

  public MessageCodec(Versions versions) {
    this.versions = versions;
  }

  public <K extends M> MessageCodec<M> with(int tag, Class<K> kind, Function<WireReader, K> read) {
    tags.put(kind, tag);
    readers.put(tag, read);
    return this;
  }

  public Versions versions() {
    return versions;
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

  /** Encodes in the oldest version, which every supported peer can read. */
  public byte[] encode(M message) {
    return encode(message, versions.oldest());
  }

  public byte[] encode(M message, int version) {
    WireWriter out = new WireWriter(version).octet(version).octet(versions.newest());
    write(message, out);
    return out.toBytes();
  }

  /**
   * Decodes all of the remaining bytes.
   *
   * @param maxElements in all of the message's lists together
   * @throws MalformedMessageException if they are not one message of this family, in a version that
   *     this build can read
   */
  public Received<M> receive(ByteBuffer bytes, int maxElements) {
    return WireReader.decode(
        bytes,
        maxElements,
        in -> {
          in.readVersion(versions.oldest(), versions.newest());
          int sendersNewest = in.octet();
          return new Received<>(read(in), sendersNewest);
        });
  }

  public Received<M> receive(ByteBuffer bytes) {
    return receive(bytes, Integer.MAX_VALUE);
  }

  /** As {@link #receive}, for a caller that does not reply. */
  public M decode(ByteBuffer bytes) {
    return receive(bytes).message();
  }
}
