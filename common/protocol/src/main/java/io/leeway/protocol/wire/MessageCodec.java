package io.leeway.protocol.wire;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The kinds of message in one family, each with a tag that never changes. A message is encoded as
 * the family's version, its tag, and its own fields.
 */
public final class MessageCodec<M extends MessageCodec.Message> {
  /** Something that can write its own fields. */
  public interface Message {
    void write(WireWriter out);
  }

  private final int version;
  private final Map<Class<?>, Integer> tags = new HashMap<>();
  private final Map<Integer, Function<WireReader, ? extends M>> readers = new HashMap<>();

  public MessageCodec(int version) {
    this.version = version;
  }

  public <K extends M> MessageCodec<M> with(int tag, Class<K> kind, Function<WireReader, K> read) {
    tags.put(kind, tag);
    readers.put(tag, read);
    return this;
  }

  public void write(M message, WireWriter out) {
    out.octet(version).octet(requireNonNull(tags.get(message.getClass())));
    message.write(out);
  }

  public M read(WireReader in) {
    int theirs = in.octet();
    if (theirs != version) {
      throw new MalformedMessageException("version " + theirs + " where " + version + " is spoken");
    }
    Function<WireReader, ? extends M> reader = readers.get(in.octet());
    if (reader == null) {
      throw new MalformedMessageException("an unknown kind of message");
    }
    return reader.apply(in);
  }

  public byte[] encode(M message) {
    WireWriter out = new WireWriter();
    write(message, out);
    return out.toBytes();
  }

  /**
   * Decodes all of the remaining bytes.
   *
   * @throws MalformedMessageException if they are not one message of this family
   */
  public M decode(ByteBuffer bytes) {
    return WireReader.decode(bytes, this::read);
  }
}
