package io.leeway.coordinator.frame;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.evidence.SummaryReader;
import io.leeway.coordinator.terms.TermStatistics.Untold;
import io.leeway.link.Frame;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a query's home tells a coordinator that has some of its members. It guides that one's probes
 * and plans, and is not evidence.
 */
public record Feedback(long instantUs, long rosterVersion, List<Merged> terms, List<Pass> passes)
    implements Frame {

  /**
   * A term's result at a beat.
   *
   * @param summary merged from all the partials that the home counted, with only the keys that a
   *     plan needs
   * @param othersDemand the claims on its width of all coordinators but the receiver
   * @param fitted whether it was as narrow as was planned, before any probe
   * @param shareOfAllowed its width then, as a share of what was planned
   * @param tooWide the ids of its queries that missed their bounds, and are worth a retry
   */
  public record Merged(
      long term,
      TermSummary summary,
      float othersDemand,
      boolean fitted,
      float shareOfAllowed,
      Untold untold,
      List<String> tooWide) {
    void write(WireWriter out) {
      out.float32(othersDemand).flag(fitted).float32(shareOfAllowed);
      out.octet(untold.beats()).float32(untold.widest());
      out.list(untold.pivots(), (pivot, to) -> to.range(pivot)).texts(tooWide);
    }

    static Merged read(Summaries summaries, int row, WireReader in) {
      return new Merged(
          summaries.term(row),
          summaries.get(row),
          in.float32(),
          in.flag(),
          in.float32(),
          new Untold(in.octet(), in.float32(), in.list(WireReader::range)),
          in.texts());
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

  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).unsigned(rosterVersion);
    Summaries summaries = new Summaries();
    terms.forEach(merged -> summaries.add(merged.term, merged.summary));
    summaries.write(out);
    terms.forEach(merged -> merged.write(out));
    out.list(passes, Pass::write);
  }

  static Feedback read(WireReader in) {
    long instantUs = in.signed();
    long rosterVersion = in.unsigned();
    Summaries summaries = new SummaryReader().read(Summaries.read(in));
    List<Merged> terms = new ArrayList<>(summaries.size());
    for (int row = 0; row < summaries.size(); row++) {
      terms.add(Merged.read(summaries, row, in));
    }
    return new Feedback(instantUs, rosterVersion, terms, in.list(Pass::read));
  }
}
