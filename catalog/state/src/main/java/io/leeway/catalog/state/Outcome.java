package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What became of a command.
 *
 * @param revision of the query that was put, or else the command's place in the log
 * @param effectiveUs the beat from which a change to the roster counts, or 0; for {@code BUSY}, the
 *     {@linkplain #retryAfterUs wait}
 * @param problem empty if it was done, and otherwise what to do about it
 */
public record Outcome(Kind kind, long revision, long effectiveUs, String problem) {
  /** Only {@code UNCERTAIN} leaves open whether anything changed. */
  public enum Kind {
    DONE,
    INVALID,
    NOT_FOUND,
    CONFLICT,
    UNCERTAIN,
    /** This try was refused by {@link WriteOrder}. A new one, under the same id, may succeed. */
    STALE,
    /** Like {@code STALE}, for a try that named no sequence. */
    NEEDS_SEQUENCE,
    /** A coordinator had no time for this try, and did not send it to the catalog. */
    BUSY,
    /** The write is made and durable, but a coordinator that is cut off may answer without it. */
    PENDING
  }

  static Outcome done(long revision) {
    return new Outcome(Kind.DONE, revision, 0, "");
  }

  public static Outcome failed(Kind kind, String problem) {
    return new Outcome(kind, 0, 0, problem);
  }

  /** Returns the refusal of a write that may succeed if it is sent again after a wait. */
  public static Outcome busy(String problem, long retryAfterUs) {
    return new Outcome(Kind.BUSY, 0, retryAfterUs, problem);
  }

  /** Returns the same write as one that may not be acknowledged yet. */
  public Outcome pending(String why) {
    return new Outcome(Kind.PENDING, revision, effectiveUs, why);
  }

  /** Returns how long a {@code BUSY} write should wait before it is sent again. */
  public long retryAfterUs() {
    return effectiveUs;
  }

  /**
   * The form that is kept for retries. The text is dropped, since it can be as long as the command.
   */
  Outcome withoutProblem() {
    return new Outcome(kind, revision, effectiveUs, "");
  }

  /** The form that is returned to a retry. */
  Outcome recalled() {
    return kind == Kind.DONE
        ? this
        : failed(
            kind, "an earlier try of this write was refused; send it with a new key to see why");
  }

  /** The same, with the beat that its change was given when it was settled. */
  Outcome settledBy(RosterHistory rosters) {
    return new Outcome(kind, revision, rosters.settledStartUs(revision, effectiveUs), problem);
  }

  void write(WireWriter out) {
    out.choice(kind).unsigned(revision).signed(effectiveUs).text(problem);
  }

  static Outcome read(WireReader in) {
    return new Outcome(in.choice(Kind.values()), in.unsigned(), in.signed(), in.text());
  }
}
