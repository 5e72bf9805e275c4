package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Identifies a client's write, and says which writes it is known to follow.
 *
 * @param id the same for each retry, so that the write counts once; empty for a coordinator's own
 *     command
 * @param sequence a value that {@link Catalog#writeSequence} had before this try was sent
 * @param writer the name of the client's token, or empty for an administrator
 * @param isUndated whether the client gave a key and no sequence. The sequence is then a
 *     coordinator's guess, which is too high if something on the way has held the try
 */
public record WriteKey(String id, Check check, long sequence, String writer, boolean isUndated) {
  /** What happens if the thing to be written has been written since {@code sequence}. */
  public enum Check {
    /** The write is made all the same. */
    NONE,
    /** The write is refused. */
    STRICT,
    /**
     * The write is refused if that was done with the same token, which may mean the same client.
     */
    OWN,
    /** The command is refused. It is a part of the {@link Command.BeginWrite} of that sequence. */
    PART
  }

  public WriteKey(String id, Check check, long sequence, String writer) {
    this(id, check, sequence, writer, false);
  }

  public WriteKey(String id, Check check, long sequence) {
    this(id, check, sequence, "");
  }

  public static WriteKey unchecked(String id) {
    return new WriteKey(id, Check.NONE, 0);
  }

  boolean isEmpty() {
    return id.isEmpty();
  }

  /** The id comes before the request's version, and so is written apart. */
  void writeCheck(WireWriter out) {
    out.choice(check).unsigned(sequence).text(writer).flag(isUndated);
  }

  static WriteKey readCheck(String id, WireReader in) {
    return new WriteKey(id, in.choice(Check.values()), in.unsigned(), in.text(), in.flag());
  }
}
