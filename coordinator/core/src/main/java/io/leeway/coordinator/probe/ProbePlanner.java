package io.leeway.coordinator.probe;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.Feedback.Pass;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Frame;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.BandedReduction;
import io.leeway.model.reduction.Extreme;
import io.leeway.protocol.time.AnswerTimes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Chooses what to probe when a term comes out too wide. Each coordinator narrows its own part, when
 * it sees the result or when the term's home tells it to. A probe costs at most one report for each
 * source and instant, and one for each of a limited number of sums: at worst, this is sampling.
 */
public final class ProbePlanner {
  /**
   * The time that there is for probes, on the monotonic clock.
   *
   * @param passUs how long one pass takes to show its effect
   */
  public record Pacing(long nowUs, long passUs, long deadlineAtUs) {
    public boolean hasTimeForTwoPasses() {
      return nowUs + 2 * passUs <= deadlineAtUs;
    }
  }

  /** Told of each pass that this coordinator begins of its own accord. */
  public interface PassListener {
    void onPass(LiveTerm term, Pass pass, long nowUs);
  }

  private record Attempt(int passes, long nextAtUs) {}

  private final LocalAggregator own;
  private final boolean bySums;
  private final PassListener listener;
  private final Map<LiveTerm, Attempt> attempts = new LinkedHashMap<>();
  private final ProbeRequests requests = new ProbeRequests();

  /**
   * Starts with no probes made.
   *
   * @param bySums whether a relay may be asked for the sum of a group, or only for single sources
   */
  public ProbePlanner(LocalAggregator own, boolean bySums, PassListener listener) {
    this.listener = listener;
    this.own = own;
    this.bySums = bySums;
  }

  /** Whether the term can be probed again, or the effect of its last probe is still to come. */
  public boolean mayYetNarrow(LiveTerm term, long nowUs) {
    Attempt last = attempts.get(term);
    return last == null || last.passes() < AnswerTimes.PROBE_PASSES || nowUs < last.nextAtUs();
  }

  /** Returns when it is worth looking at the term again, if it is still too wide by then. */
  public long narrow(LiveTerm term, Interval merged, double allowed, Pacing pacing) {
    long nowUs = pacing.nowUs();
    Attempt last = attempts.getOrDefault(term, new Attempt(0, nowUs));
    if (nowUs < last.nextAtUs()) {
      return last.nextAtUs();
    } else if (last.passes() == AnswerTimes.PROBE_PASSES) {
      return Long.MAX_VALUE;
    }

    // Each pass aims lower, and the last asks for everything that could help. The first usually
    // succeeds, so it is never skipped.
    boolean skipToLast = last.passes() > 0 && !pacing.hasTimeForTwoPasses();
    int number = skipToLast ? AnswerTimes.PROBE_PASSES : last.passes() + 1;
    Pass pass = new Pass(term.key(), number, merged, allowed);
    probe(term, pass, pacing);
    listener.onPass(term, pass, nowUs);
    return nowUs + pacing.passUs();
  }

  /** Takes part in a pass that the term's home has begun, unless it has got as far by itself. */
  public void join(LiveTerm term, Pass pass, Pacing pacing) {
    Attempt last = attempts.get(term);
    if (last == null || last.passes() < pass.number()) {
      probe(term, pass, pacing);
    }
  }

  /** Whether readings that this coordinator already has keep the term too wide. */
  public boolean isBeyondProbes(LiveTerm term, Interval merged, double allowed) {
    return proberOf(term).leastWidth(merged) > allowed;
  }

  /** Sends what has been chosen since the last call, as one probe for each zone. */
  public void flush(long instantUs, BiConsumer<RelaySession, Frame> relays) {
    requests.flush(instantUs, relays);
  }

  private void probe(LiveTerm term, Pass pass, Pacing pacing) {
    long nowUs = pacing.nowUs();
    int passesLeft = AnswerTimes.PROBE_PASSES - pass.number();
    double width = pass.allowed() * passesLeft / (AnswerTimes.PROBE_PASSES - 1);
    own.onProbed(term, nowUs);
    proberOf(term).probe(pass.merged(), width, nowUs);
    attempts.put(term, new Attempt(pass.number(), nowUs + pacing.passUs()));
  }

  private Prober proberOf(LiveTerm term) {
    LocalGroups groups = new LocalGroups(term, own);
    return switch (term.reduction().kind()) {
      case SUM -> new SumProber(groups, bySums, requests);
      case EXTREME -> new ExtremeProber(groups, (Extreme) term.reduction(), requests);
      case BANDED -> new BandedProber(groups, (BandedReduction) term.reduction(), requests);
    };
  }
}
