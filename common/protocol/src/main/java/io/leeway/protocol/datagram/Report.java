package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * "At this instant my values were these." It renews the lease.
 *
 * @param orderId the last order obeyed, or 0 for none
 * @param wantsTime asks for an {@link Order} in reply, for the sake of its echo
 * @param leaving asks to be retired
 * @param readings one for each gauge
 * @param expressions the readings of the server expressions; null if the agent has none
 * @param dating null if the agent is of a release that gives none
 * @param questions the ids of the expressions that it takes to be only for questions
 * @param charges the {@linkplain #chargesWith checksum} of its expressions' tokens; 0 if it has
 *     none, or is of a version before 15
 */
public record Report(
    String source,
    long incarnation,
    long sentAtUs,
    long instantUs,
    long orderId,
    boolean wantsTime,
    boolean leaving,
    List<Reading> readings,
    @Nullable EncodedReadings expressions,
    @Nullable Dating dating,
    List<Long> questions,
    int charges)
    implements Datagram {
  /** A report names at most so many: a server's questions, and some shards of each. */
  public static final int MAX_QUESTIONS = 1_024;

  /**
   * This precedes them. An agent of version 6 has another field there, which begins with 0 or 1.
   */
  private static final int QUESTIONS_FOLLOW = 2;

  private static final long MIXER = 0x9E3779B97F4A7C15L;
  private static final int CHARGES_MASK = (1 << 28) - 1;

  /** Without questions. */
  public Report(
      String source,
      long incarnation,
      long sentAtUs,
      long instantUs,
      long orderId,
      boolean wantsTime,
      boolean leaving,
      List<Reading> readings,
      @Nullable EncodedReadings expressions,
      @Nullable Dating dating) {
    this(
        source,
        incarnation,
        sentAtUs,
        instantUs,
        orderId,
        wantsTime,
        leaving,
        readings,
        expressions,
        dating,
        List.of(),
        0);
  }

  /** Without a dating. */
  public Report(
      String source,
      long incarnation,
      long sentAtUs,
      long instantUs,
      long orderId,
      boolean wantsTime,
      boolean leaving,
      List<Reading> readings,
      @Nullable EncodedReadings expressions) {
    this(
        source,
        incarnation,
        sentAtUs,
        instantUs,
        orderId,
        wantsTime,
        leaving,
        readings,
        expressions,
        null);
  }

  /** Of gauges alone. */
  public Report(
      String source,
      long incarnation,
      long sentAtUs,
      long instantUs,
      long orderId,
      boolean wantsTime,
      boolean leaving,
      List<Reading> readings) {
    this(source, incarnation, sentAtUs, instantUs, orderId, wantsTime, leaving, readings, null);
  }

  /**
   * Adds an expression and its token to a checksum of four bytes, in which order does not count.
   */
  public static int chargesWith(int checksum, long expression, int token) {
    long mixed = (expression + token) * MIXER;
    return (checksum + (int) ((mixed ^ mixed >>> Integer.SIZE) * MIXER >>> Integer.SIZE))
        & CHARGES_MASK;
  }

  public Report withDating(@Nullable Dating other) {
    return new Report(
        source,
        incarnation,
        sentAtUs,
        instantUs,
        orderId,
        wantsTime,
        leaving,
        readings,
        expressions,
        other,
        questions,
        charges);
  }

  public Report withExpressions(@Nullable EncodedReadings others) {
    return new Report(
        source,
        incarnation,
        sentAtUs,
        instantUs,
        orderId,
        wantsTime,
        leaving,
        readings,
        others,
        dating,
        questions,
        charges);
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).signed(sentAtUs).signed(instantUs).unsigned(orderId);
    out.flag(wantsTime).flag(leaving).list(readings, Reading::write);
    out.optional(expressions, EncodedReadings::write);
    Dating.write(dating, out);
    if (!questions.isEmpty() || charges != 0) {
      out.octet(QUESTIONS_FOLLOW).list(questions, (id, to) -> to.fixed64(id)).unsigned(charges);
    }
  }

  static Report read(WireReader in) {
    boolean hasMore;
    Report report =
        new Report(
            in.text(),
            in.fixed64(),
            in.signed(),
            in.signed(),
            in.unsigned(),
            in.flag(),
            in.flag(),
            in.list(Reading::read),
            in.optional(EncodedReadings::read),
            Dating.read(in),
            (hasMore = in.hasRemaining() && in.octet() == QUESTIONS_FOLLOW)
                ? in.list(MAX_QUESTIONS, WireReader::fixed64)
                : List.of(),
            hasMore && in.hasRemaining() ? in.index() : 0);
    in.skipRest();
    return report;
  }
}
