package io.leeway.coordinator.probe;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.Feedback.Pass;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Frame;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.Listing;
import io.leeway.model.reduction.Quantile;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Chooses what to probe when a term comes out too wide. Each coordinator narrows its own part, when
 * it sees the result or when the term's home tells it to. A pass costs at most one report for each
 * of the term's groups.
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

  /** A request has no number until it is sent, since a plan may remove its subject meanwhile. */
  private record Wanted(Subject subject, Listing listing) {}

  private final LocalAggregator own;
  private final SubjectNumbers numbers;
  private final PassListener listener;
  private final Map<LiveTerm, Attempt> attempts = new LinkedHashMap<>();
  private final Map<RelaySession, Map<Subject, Listing>> asked = new HashMap<>();
  private final Map<RelaySession, List<Wanted>> unsent = new LinkedHashMap<>();

  public ProbePlanner(LocalAggregator own, SubjectNumbers numbers, PassListener listener) {
    this.listener = listener;
    this.own = own;
    this.numbers = numbers;
  }

  /** Whether the term can be probed again, or the effect of its last probe is still to come. */
  public boolean mayYetNarrow(LiveTerm term, long nowUs) {
    Attempt last = attempts.get(term);
    return last == null || last.passes() < AnswerTimes.PROBE_PASSES || nowUs < last.nextAtUs();
  }

  /** Returns when it is worth looking at the term again, if it is still too wide by then. */
  public long narrow(LiveTerm term, ProbeTarget target, Pacing pacing) {
    long nowUs = pacing.nowUs();
    Attempt last = attempts.getOrDefault(term, new Attempt(0, nowUs));
    if (nowUs < last.nextAtUs()) {
      return last.nextAtUs();
    } else if (last.passes() == AnswerTimes.PROBE_PASSES) {
      return Long.MAX_VALUE;
    }

    // Each pass aims lower, and the last asks for everything that could help. The first usually
    // succeeds, so it is skipped only if it would ask for nothing new.
    boolean skipToLast =
        last.passes() == 0 ? hasBinsFor(term, target) : !pacing.hasTimeForTwoPasses();
    int number = skipToLast ? AnswerTimes.PROBE_PASSES : last.passes() + 1;
    if (number == 1 && !pacing.hasTimeForTwoPasses() && mayLackALeader(term, target)) {
      number = 2;
    }
    Pass pass = new Pass(term.key(), number, target);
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
  public boolean isBeyondProbes(LiveTerm term, ProbeTarget target) {
    if (term.isCoarse()) {
      // A ranking's first pass asks for no new keys, so it has one more to try.
      int passesThatMayDo = term.reduction() instanceof Quantile ? 1 : 2;
      return attempts.containsKey(term) && attempts.get(term).passes() > passesThatMayDo;
    }
    return new Prober(term, own, target).leastWidth() > target.width();
  }

  public boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  /** Sends what has been chosen since the last call, as one probe for each zone. */
  public void flush(long instantUs, BiConsumer<RelaySession, Frame> relays) {
    unsent.forEach(
        (session, all) -> {
          List<Probe.Request> requests = new ArrayList<>(all.size());
          for (Wanted wanted : all) {
            int number = numbers.numberOf(session, wanted.subject());
            if (number >= 0) {
              requests.add(new Probe.Request(number, wanted.listing()));
            }
          }
          if (!requests.isEmpty()) {
            relays.accept(session, new Probe(instantUs, requests));
          }
        });
    unsent.clear();
  }

  private void probe(LiveTerm term, Pass pass, Pacing pacing) {
    long nowUs = pacing.nowUs();
    int passesLeft = AnswerTimes.PROBE_PASSES - pass.number();
    double width = pass.target().width() * passesLeft / (AnswerTimes.PROBE_PASSES - 1);
    Listing listing = listingFor(term, pass, width);
    // A histogram's window is of its buckets, which only relays have.
    Listing ownListing = listing.equals(Listing.NAMED) ? term.listing() : listing;
    own.onProbed(term, term.term().isOfHistogram() ? term.listing() : ownListing, nowUs);
    Prober prober = new Prober(term, own, pass.target());
    boolean isFirstOfRanking =
        pass.number() == 1 && listing.equals(Listing.NAMED) && term.isCoarse();
    for (Prober.Part part :
        isFirstOfRanking ? prober.chooseForWatchedKeys() : prober.choose(width)) {
      ask(part.session(), part.subject(), besideEarlier(listing, term, part));
    }
    attempts.put(term, new Attempt(pass.number(), nowUs + pacing.passUs()));
  }

  /**
   * A quantile is counted finely where it has turned out to be. A ranked sum asks first for its
   * watched keys, and then for more at each pass. A histogram keeps its window, and so its cells,
   * unless all that could help is wanted.
   */
  private Listing listingFor(LiveTerm term, Pass pass, double width) {
    if (term.reduction() instanceof Quantile) {
      return binsFor(term, pass.target().interval(), width);
    } else if (term.term().isOfHistogram()) {
      return width == 0
          ? term.listing()
          : Objects.requireNonNullElse(term.statistics().listing(), Listing.ALL);
    }
    if (!term.isCoarse()) {
      return term.firstListing();
    }
    Listing planned = term.listing();
    if (!planned.wanted().isEmpty()
        && (pass.number() == 1 || isWatchedLeaderTooWide(term, pass.target()))) {
      return Listing.NAMED;
    }
    return pass.number() == AnswerTimes.PROBE_PASSES
        ? Listing.ALL
        : Listing.of(term.firstListing().leaders(), planned.wanted(), Range.ALL)
            .withValueBits(planned.valueBits());
  }

  private Listing binsFor(LiveTerm term, Range window, double width) {
    int members = term.resolveMembers(own.roster()).members();
    return Listing.ofBins(window, Range.ALL, Distribution.bitsFor(window, width, members));
  }

  /**
   * Returns whether a term is a quantile whose plan already has the bins of a first pass. It is
   * then too wide because of its members' own widths.
   */
  private boolean hasBinsFor(LiveTerm term, ProbeTarget target) {
    Listing planned = term.statistics().listing();
    return term.reduction() instanceof Quantile
        && planned != null
        && planned.window().contains(target.interval())
        && planned.bits() >= binsFor(term, target.interval(), target.width()).bits();
  }

  /** Returns whether a ranked sum may need new keys, which its first pass does not ask for. */
  private static boolean mayLackALeader(LiveTerm term, ProbeTarget target) {
    return term.isCoarse()
        && !(term.reduction() instanceof Quantile)
        && !term.term().isOfHistogram()
        && !isWatchedLeaderTooWide(term, target);
  }

  /**
   * Returns whether a watched key that may lead is too wide, which no other key's value can mend.
   */
  private static boolean isWatchedLeaderTooWide(LiveTerm term, ProbeTarget target) {
    TermResult latest = term.statistics().latest();
    Range lastLeader = latest == null ? null : term.pivotOf(latest.overReported());
    Range value = target.interval();
    HalfWidth allowed = term.allowance().byKey().get(target.key());
    return lastLeader != null
        && allowed != null
        && term.listing().wanted().contains(target.key())
        && value.hi() >= lastLeader.lo()
        && value.width() > 2 * allowed.at(value.middle());
  }

  /**
   * Several quantiles may share a subject, whose tally each probe replaces. So a probe keeps the
   * bins of the one before it, if there is room for them.
   */
  private Listing besideEarlier(Listing listing, LiveTerm term, Prober.Part part) {
    Listing earlier = asked.getOrDefault(part.session(), Map.of()).get(part.subject());
    if (earlier == null || !(term.reduction() instanceof Quantile)) {
      return listing;
    }
    Listing both = earlier.and(listing);
    return Distribution.hasRoom(both, term.resolveMembers(own.roster()).members()) ? both : listing;
  }

  private void ask(RelaySession session, Subject subject, Listing listing) {
    if (!listing.equals(
        asked.computeIfAbsent(session, first -> new HashMap<>()).put(subject, listing))) {
      unsent.computeIfAbsent(session, first -> new ArrayList<>()).add(new Wanted(subject, listing));
    }
  }
}
