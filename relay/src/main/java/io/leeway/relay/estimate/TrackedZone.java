package io.leeway.relay.estimate;

import io.leeway.link.Assignment;
import io.leeway.link.MovePlan;
import io.leeway.link.Moves;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A zone's values and groups in one session, and the moves that are waiting to be passed on. */
final class TrackedZone {
  /**
   * A limit of last resort on what is passed on, as a multiple of the zone's share of the budget.
   * The coordinator keeps to the budget over all its zones, by widening deadbands.
   */
  private static final double MOST_OF_BUDGET = 4;

  private static final int SPARE_MOVES = 10;

  private final Assignment assignment;
  private final List<TrackedSource> sources = new ArrayList<>();
  private final List<CommonMove> commonMoves = new ArrayList<>();
  private final List<GroupFilter> groups = new ArrayList<>();

  /** The values to pass on, each with what it adds to sums. */
  private final Map<TrackedValue, Double> ofSources = new LinkedHashMap<>();

  private final List<Moves.OfZone> ofZone = new ArrayList<>();
  private final MoveLimiter limiter;
  private TokenBucket allowance = new TokenBucket(0, 0, 0);
  private double noiseMultiple;
  private long beatUs = Long.MIN_VALUE / 2;
  private int movesHeard;
  private int othersHeard;

  TrackedZone(Assignment assignment) {
    this.assignment = assignment;
    this.limiter = new MoveLimiter(assignment.sources().size());
    List<String> metrics = assignment.metrics().stream().map(Metric::name).toList();
    for (Assignment.Enrolled source : assignment.sources()) {
      sources.add(new TrackedSource(source.id(), sources.size(), metrics));
    }
    for (int metric = 0; metric < metrics.size(); metric++) {
      commonMoves.add(new CommonMove(metric, values(metric, IntStream.range(0, sources.size()))));
    }
  }

  List<TrackedSource> sources() {
    return sources;
  }

  void follow(MovePlan plan, long nowUs) {
    noiseMultiple = plan.noiseMultiple();
    limiter.setShare(plan.budget(), nowUs);
    double perSecond = MOST_OF_BUDGET * plan.budget() + SPARE_MOVES;
    allowance = new TokenBucket(perSecond, perSecond, nowUs);
    commonMoves.forEach(commonMove -> commonMove.follow(plan));
    if (hasSameGroups(plan)) {
      for (int i = 0; i < groups.size(); i++) {
        groups.get(i).follow(plan.groups().get(i), noiseMultiple);
      }
    } else {
      groups.clear();
      sources.forEach(source -> source.values().forEach(value -> value.groups().clear()));
      plan.groups().forEach(this::add);
    }
  }

  MoveRule wantedRule(TrackedValue value) {
    return MoveRules.wanted(value, commonMoves.get(value.metric()), noiseMultiple);
  }

  boolean isBeat(long instantUs) {
    return assignment.timetable().isBeat(instantUs);
  }

  /** Changes to sums are counted from the latest beat that any source has reported. */
  void onReport(AgentRun agent, Report report) {
    if (report.instantUs() > beatUs) {
      beatUs = report.instantUs();
      commonMoves.forEach(CommonMove::onBeat);
      ofZone.clear();
      ofSources.replaceAll((value, change) -> 0.0);
    }
    if (report.instantUs() == beatUs) {
      sources.get(agent.position()).onReport(agent, report);
    }
  }

  /**
   * Returns the sources to pause, which is usually none. Those that are sampled for the common move
   * are never paused, so sums are still followed.
   */
  List<TrackedSource> countMove(AgentRun agent, long nowUs) {
    sources.get(agent.position()).countMove();
    movesHeard++;
    return limiter.onMove(beatUs, nowUs)
        ? sources.stream().filter(source -> !isSampled(source)).toList()
        : List.of();
  }

  /** An alarm, or a report for an instant between beats. These come first in the budget. */
  void countOtherMessage() {
    othersHeard++;
  }

  /** A move that claims to be from the future counts as of now, or it would hide later ones. */
  void onMove(TrackedValue value, double newValue, long atUs, TimeFix now) {
    CommonMove commonMove = commonMoves.get(value.metric());
    value.onMove(newValue, Math.min(atUs, now.time().latestUs()), commonMove.factor());
    passOn(commonMove);
    passOnFor(value.groups(), now.monotonicUs());
  }

  /** After a beat's reports, which bring news of moves that were too small to send, or lost. */
  void review(long nowUs) {
    long previousBeatUs = beatUs - assignment.timetable().beatUs();
    for (TrackedSource source : sources) {
      source.values().forEach(value -> value.forgetIfSilentSince(previousBeatUs));
    }
    commonMoves.forEach(this::passOn);
    passOnFor(groups, nowUs);
  }

  /** Moves that change no group still count against the budget, and so are told of at last. */
  boolean hasNews() {
    boolean heardMany = movesHeard + othersHeard > sources.size() / 4 + SPARE_MOVES;
    return !ofSources.isEmpty() || !ofZone.isEmpty() || heardMany;
  }

  Moves takeNews() {
    List<Moves.OfSource> moves = new ArrayList<>();
    ofSources.forEach((value, change) -> moves.add(value.toMove(change)));
    Moves news =
        new Moves(
            assignment.session(), beatUs, movesHeard, othersHeard, moves, List.copyOf(ofZone));
    ofSources.clear();
    ofZone.clear();
    movesHeard = 0;
    othersHeard = 0;
    return news;
  }

  private boolean isSampled(TrackedSource source) {
    return source.values().stream()
        .anyMatch(value -> commonMoves.get(value.metric()).isSampled(value));
  }

  private void passOn(CommonMove commonMove) {
    Moves.OfZone move = commonMove.takeMove(beatUs);
    if (move != null) {
      ofZone.add(move);
    }
  }

  /** Passing a source on can put another of its groups out, so those are looked at again. */
  private void passOnFor(Collection<GroupFilter> suspects, long nowUs) {
    Deque<GroupFilter> unchecked = new ArrayDeque<>(suspects);
    while (!unchecked.isEmpty()) {
      TrackedValue value = unchecked.remove().nextToPassOn(beatUs);
      if (value != null) {
        if (!allowance.tryTake(nowUs)) {
          return;
        }
        ofSources.merge(value, value.passOn(beatUs), Double::sum);
        unchecked.addAll(value.groups());
      }
    }
  }

  /** Most plans change only the groups' bounds and levels. */
  private boolean hasSameGroups(MovePlan plan) {
    return plan.groups().size() == groups.size()
        && IntStream.range(0, groups.size())
            .allMatch(i -> groups.get(i).group().members().equals(plan.groups().get(i).members()));
  }

  private void add(MovePlan.Group group) {
    WireReader.require(
        group.members().fits(sources.size(), commonMoves.size()), "an unknown group");
    Positions positions = group.members().sources();
    List<TrackedValue> members =
        values(group.members().metric(), IntStream.range(0, positions.size()).map(positions::get));
    GroupFilter filter = new GroupFilter(group, members, noiseMultiple);
    groups.add(filter);
    members.forEach(member -> member.groups().add(filter));
  }

  private List<TrackedValue> values(int metric, IntStream positions) {
    return positions.mapToObj(position -> sources.get(position).values().get(metric)).toList();
  }
}
