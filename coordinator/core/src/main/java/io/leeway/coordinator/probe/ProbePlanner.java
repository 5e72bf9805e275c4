package io.leeway.coordinator.probe;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.evidence.GroupEvidence;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.frame.Feedback.Pass;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Frame;
import io.leeway.link.Probe;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.SelectiveReduction;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Chooses what to probe when a term comes out too wide. Each coordinator narrows its own part, when
 * it sees the result or when the term's home tells it to. A probe costs at most one report for each
 * source and instant, and one for each of a limited number of sums: at worst, this is sampling.
 */
public final class ProbePlanner {

  /** Probes aim a little below the allowed width, since a probed value still has some width. */
  private static final double AIM = 0.95;

  /**
   * The time that there is for probes, on the monotonic clock.
   *
   * @param passUs how long one pass takes to show its effect
   */
  public record Pacing(long nowUs, long passUs, long deadlineAtUs) {
    boolean hasTimeForTwoPasses() {
      return nowUs + 2 * passUs <= deadlineAtUs;
    }
  }

  /** Told of each pass that this coordinator begins of its own accord. */
  public interface PassListener {
    void onPass(LiveTerm term, Pass pass, long nowUs);
  }

  private record Attempt(int passes, long nextAtUs) {}

  /** A source, or a group, that accounts for some of a sum's width. */
  private record Piece(ZoneEvidence zone, SourceSet group, long width) {}

  private static final class Request {
    final BitSet sources = new BitSet();
    final Set<SourceSet> groups = new LinkedHashSet<>();
  }

  private final Roster roster;
  private final LocalAggregator own;
  private final boolean bySums;
  private final PassListener listener;
  private final Map<LiveTerm, Attempt> attempts = new LinkedHashMap<>();
  private final Map<RelaySession, Request> requests = new LinkedHashMap<>();
  private final Map<Integer, Integer> sumsAsked = new HashMap<>();

  /**
   * Starts with no probes made.
   *
   * @param bySums whether a relay may be asked for the sum of a group, or only for single sources
   */
  public ProbePlanner(LocalAggregator own, boolean bySums, PassListener listener) {
    this.listener = listener;
    this.roster = own.roster();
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

  private void probe(LiveTerm term, Pass pass, Pacing pacing) {
    long nowUs = pacing.nowUs();
    Interval merged = pass.merged();
    int passesLeft = AnswerTimes.PROBE_PASSES - pass.number();
    double aim = pass.allowed() * AIM * passesLeft / (AnswerTimes.PROBE_PASSES - 1);
    own.onProbed(term, nowUs);
    if (term.reduction() instanceof Extreme extreme) {
      Metric metric = roster.metrics().get(term.metricIn(roster));
      probeExtremes(term, extreme, extreme.worthProbing(merged, aim / AIM, metric));
    } else if (term.reduction() instanceof SelectiveReduction selective) {
      Metric metric = roster.metrics().get(term.metricIn(roster));
      probeEach(term, selective.worthProbing(merged, aim / AIM, metric));
      own.refocus(term, merged, nowUs);
    } else {
      narrowSum(term, own.summaryOf(term).value().width() * (1 - aim / merged.width()));
    }
    attempts.put(term, new Attempt(pass.number(), nowUs + pacing.passUs()));
  }

  /**
   * Whether readings that this coordinator already has keep the term too wide, whatever is probed.
   * Rounding gives each reading one tick of width, which is no more likely to go at another
   * instant.
   */
  public boolean isBeyondProbes(LiveTerm term, Interval merged, double allowed) {
    LongSummaryStatistics widths = new LongSummaryStatistics();
    boolean selective = term.reduction() instanceof SelectiveReduction;
    forEachGroup(
        term,
        (zone, group) -> {
          if (term.reduction() instanceof Extreme extreme) {
            widths.accept(
                widthOfExtremeAtAnEnd(zone, new GroupExtreme(group, extreme), merged) - 1);
          } else if (selective) {
            widths.accept(widestReadingAtAnEnd(zone, group, merged) - 1);
          } else if (zone.isSharp(group)) {
            widths.accept(Math.max(0, zone.of(group).sum().width() - group.sources().size()));
          }
        });
    return (selective ? widths.getMax() : widths.getSum()) > allowed;
  }

  private static long widthOfExtremeAtAnEnd(ZoneEvidence zone, GroupExtreme of, Interval merged) {
    GroupEvidence group = zone.of(of.group());
    if (group.size() == 0 || !zone.isSharp(of)) {
      return 0;
    }
    Interval value = group.furthest(of.extreme()).value();
    return value.lo() == merged.lo() || value.hi() == merged.hi() ? value.width() : 0;
  }

  private static long widestReadingAtAnEnd(ZoneEvidence zone, SourceSet group, Interval merged) {
    long widest = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      Interval value = zone.isSharp(source) ? zone.value(source, group.metric()) : null;
      if (value != null && (value.lo() == merged.lo() || value.hi() == merged.hi())) {
        widest = Math.max(widest, value.width());
      }
    }
    return widest;
  }

  /** Sends what has been chosen since the last call, as one probe for each zone. */
  public void flush(long instantUs, BiConsumer<RelaySession, Frame> relays) {
    requests.forEach(
        (relaySession, request) ->
            relays.accept(
                relaySession, new Probe(instantUs, request.sources, List.copyOf(request.groups))));
    requests.clear();
  }

  /** With equal costs, the widest first is the cheapest way to shed a given width. */
  private void narrowSum(LiveTerm term, double toShed) {
    List<Piece> pieces = new ArrayList<>();
    forEachGroup(
        term,
        (zone, group) -> {
          if (bySums) {
            addPiece(pieces, zone, group);
          } else {
            for (int i = 0; i < group.sources().size(); i++) {
              Positions one = Positions.only(group.sources().get(i));
              addPiece(pieces, zone, new SourceSet(group.metric(), one));
            }
          }
        });
    pieces.sort(Comparator.comparingLong(Piece::width).reversed());
    double shed = 0;
    for (int i = 0; i < pieces.size() && shed < toShed; i++) {
      ask(pieces.get(i).zone(), pieces.get(i).group());
      shed += pieces.get(i).width();
    }
  }

  private static void addPiece(List<Piece> pieces, ZoneEvidence zone, SourceSet group) {
    if (!zone.isSharp(group)) {
      pieces.add(new Piece(zone, group, zone.of(group).sum().width()));
    }
  }

  private void ask(ZoneEvidence evidence, SourceSet group) {
    Zone zone = evidence.relaySession().zone();
    Positions sources = group.sources();
    if (sources.size() > 1
        && sumsAsked.merge(zone.number(), 1, Integer::sum) <= zone.size() + Probe.SPARE_GROUPS) {
      requestTo(evidence).groups.add(group);
    } else {
      sources.addTo(requestTo(evidence).sources);
    }
  }

  private void probeExtremes(LiveTerm term, Extreme extreme, Predicate<Interval> blurring) {
    forEachGroup(
        term,
        (zone, group) -> {
          GroupEvidence evidence = zone.of(group);
          if (evidence.size() > 0
              && !zone.isSharp(new GroupExtreme(group, extreme))
              && blurring.test(evidence.furthest(extreme).value())) {
            ask(zone, group);
          }
        });
  }

  private void probeEach(LiveTerm term, Predicate<Interval> worthProbing) {
    forEachGroup(
        term,
        (zone, group) -> {
          for (int i = 0; i < group.sources().size(); i++) {
            int source = group.sources().get(i);
            Interval value = zone.value(source, group.metric());
            if (value != null && !zone.isSharp(source) && worthProbing.test(value)) {
              requestTo(zone).sources.set(source);
            }
          }
        });
  }

  private void forEachGroup(LiveTerm term, BiConsumer<ZoneEvidence, SourceSet> action) {
    int metric = term.metricIn(roster);
    for (Slice slice : term.resolveMembers(roster).slices()) {
      ZoneEvidence zone = own.evidence(slice.zone().number());
      if (zone != null) {
        action.accept(zone, new SourceSet(metric, zone.relaySession().positionsOf(slice)));
      }
    }
  }

  private Request requestTo(ZoneEvidence zone) {
    return requests.computeIfAbsent(zone.relaySession(), relaySession -> new Request());
  }
}
