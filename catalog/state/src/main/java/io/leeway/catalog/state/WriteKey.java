package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Identifies a client's write, and says which writes its client had seen.
 *
 * @param id the same for each retry, so that the write counts once; empty for a coordinator's own
 *     command
 * @param sequence the {@link Catalog#writeSequence} that the client last saw
 * @param writer the name of the client's token, or empty in a cluster without security
 */
public record WriteKey(String id, Check check, long sequence, String writer) {
  /** How {@link WriteOrder} judges the write. */
  public enum Check {
    /** It is a coordinator's own, and is made in any case. */
    NONE,
    /** It is refused if what it writes has been written since {@code sequence}. */
    STRICT,
    /** Its client named no sequence, so it may only create, or repeat what is in force. */
    PLAIN,
    /** Like {@code STRICT}, for a part of the {@link Command.BeginWrite} of that sequence. */
    PART,
    /** Like {@code STRICT}, and also refused if another plan has begun since {@code sequence}. */
    PLANNED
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
    out.choice(check).unsigned(sequence).text(writer);
  }

  static WriteKey readCheck(String id, WireReader in) {
    return new WriteKey(id, in.choice(Check.values()), in.unsigned(), in.text());
  }
}
