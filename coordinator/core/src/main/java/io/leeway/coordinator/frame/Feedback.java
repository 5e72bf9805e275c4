package io.leeway.coordinator.frame;

import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.evidence.SummaryReader;
import io.leeway.coordinator.evidence.SummaryWriter;
import io.leeway.coordinator.terms.TermStatistics.Untold;
import io.leeway.link.Frame;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * What a query's home tells a coordinator that has some of its members. It guides that one's probes
 * and plans, and is not evidence.
 *
 * @param results some terms' results at a beat, merged from all the partials that the home counted,
 *     with only the keys that a plan needs. A row's demand is that of all coordinators but the
 *     receiver
 * @param fits one for each row of the results
 */
public record Feedback(
    long instantUs, long rosterVersion, Summaries results, List<Fit> fits, List<Pass> passes)
    implements Frame {

  /**
   * How a term's result compared with its plan.
   *
   * @param fitted whether it was as narrow as was planned, before any probe
   * @param shareOfAllowed its width then, as a share of what was planned
   * @param tooWide the ids of its queries that missed their bounds, and are worth a retry
   */
  public record Fit(boolean fitted, float shareOfAllowed, Untold untold, List<String> tooWide) {
    /* These are the flags of its first number, which has the count of untold beats above them. */
    private static final int FITTED = 1;
    private static final int HAS_LISTS = 2;
    private static final int FLAG_BITS = 2;

    /** A share is sent as a whole number of these, plus one, or as zero if it is NaN. */
    private static final float SHARE_STEP = 0.01f;

    void write(WireWriter out) {
      boolean hasLists = !untold.pivots().isEmpty() || !tooWide.isEmpty();
      out.octet(untold.beats() << FLAG_BITS | (fitted ? FITTED : 0) | (hasLists ? HAS_LISTS : 0));
      writeShare(shareOfAllowed, out);
      writeShare(untold.widest(), out);
      if (hasLists) {
        out.list(untold.pivots(), (pivot, to) -> to.range(pivot)).texts(tooWide);
      }
    }

    static Fit read(WireReader in) {
      int head = in.octet();
      boolean hasLists = (head & HAS_LISTS) != 0;
      return new Fit(
          (head & FITTED) != 0,
          readShare(in),
          new Untold(
              head >> FLAG_BITS, readShare(in), hasLists ? in.list(WireReader::range) : List.of()),
          hasLists ? in.texts() : List.of());
    }

    private static void writeShare(float share, WireWriter out) {
      out.unsigned(Float.isNaN(share) ? 0 : 1L + Math.max(0, Math.round(share / SHARE_STEP)));
    }

    private static float readShare(WireReader in) {
      long steps = in.unsigned();
      return steps == 0 ? Float.NaN : SHARE_STEP * (float) (steps - 1);
    }
  }

  /**
   * A pass of probes for one term, in which each coordinator narrows its own part.
   *
   * @param number from 1; each aims lower than the last
   */
  public record Pass(long term, int number, ProbeTarget target) {
    void write(WireWriter out) {
      target.write(out.fixed64(term).unsigned(number));
    }

    static Pass read(WireReader in) {
      Pass pass = new Pass(in.fixed64(), in.index(), ProbeTarget.read(in));
      WireReader.require(pass.number <= AnswerTimes.PROBE_PASSES, "too many passes of probes");
      return pass;
    }
  }

  /** Returns a copy that tells only of the terms with some keys. */
  public Feedback only(LongPredicate terms) {
    IntPredicate isKept = row -> terms.test(results.term(row));
    return new Feedback(
        instantUs,
        rosterVersion,
        results.detach(isKept),
        IntStream.range(0, fits.size()).filter(isKept).mapToObj(fits::get).toList(),
        passes.stream().filter(pass -> terms.test(pass.term())).toList());
  }

  /** Returns it as it must next be sent on a link. */
  public Feedback encodedBy(SummaryWriter link) {
    return new Feedback(instantUs, rosterVersion, link.write(results, row -> true), fits, passes);
  }

  /** Returns one whose results can be used. It must be the next that a peer has sent. */
  public Feedback decodedBy(SummaryReader link) {
    Summaries decoded = link.read(results);
    WireReader.require(decoded.size() == fits.size(), "a result has no fit");
    return new Feedback(instantUs, rosterVersion, decoded, fits, passes);
  }

  /** Returns whether an answer waits for it. Otherwise it serves only the next plan. */
  public boolean isUrgent() {
    return !passes.isEmpty() || fits.stream().anyMatch(fit -> !fit.tooWide().isEmpty());
  }

  @Override
  public void write(WireWriter out) {
    results.write(out.signed(instantUs).unsigned(rosterVersion));
    out.list(fits, Fit::write).list(passes, Pass::write);
  }

  static Feedback read(WireReader in) {
    return new Feedback(
        in.signed(), in.unsigned(), Summaries.read(in), in.list(Fit::read), in.list(Pass::read));
  }
}
