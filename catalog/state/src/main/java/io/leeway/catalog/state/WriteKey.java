package io.leeway.catalog.state;

import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Identifies a client's write, and says which writes it is known to follow.
 *
 * @param id the same for each retry, so that the write counts once; empty for a coordinator's own
 *     command
 * @param sequence a value that {@link Catalog#writeSequence} had before this try was sent
 */
public record WriteKey(String id, Check check, long sequence) {
  /** What happens if the thing to be written has been written since {@code sequence}. */
  public enum Check {
    /** The write is made all the same. */
    NONE,
    /** The write is refused. */
    STRICT,
    /** The write is refused only if it is so old that its id might have been forgotten. */
    LENIENT,
    /** The command is refused. It is a part of the {@link Command.BeginWrite} of that sequence. */
    PART
  }

  public static WriteKey unchecked(String id) {
    return new WriteKey(id, Check.NONE, 0);
  }

  boolean isEmpty() {
    return id.isEmpty();
  }

  /** The id comes before the request's version, and so is written apart. */
  void writeCheck(WireWriter out) {
    if (out.version() >= Versions.V6) {
      out.choice(check).unsigned(sequence);
    }
  }

  static WriteKey readCheck(String id, WireReader in) {
    return in.version() >= Versions.V6
        ? new WriteKey(id, in.choice(Check.values()), in.unsigned())
        : unchecked(id);
  }
}
