package io.leeway.relay.estimate;

import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.GaugeRequest;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.Moves;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Target;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a zone's gauges between beats for one session. It sizes the sources' filters from the
 * plan, and passes on every alarm and those moves that change a group.
 */
public final class TrackedZone {
  /**
   * A limit of last resort on what is passed on, as a multiple of the zone's share of the budget.
   * The coordinator keeps to the budget over all its zones, by widening deadbands.
   */
  private static final double MOST_OF_BUDGET = 4;

  private static final int SPARE_MOVES = 10;

  /** A zone that keeps sending more batches than this in a second sends them further apart. */
  private static final double BATCHES_PER_SECOND = 2;

  private static final double BATCHES_AT_ONCE = 10;

  private static final long NEVER = Long.MAX_VALUE;

  private final Map<String, Integer> metricNumbers;
  private final List<TrackedMetric> trackedMetrics = new ArrayList<>();
  private final List<CommonMove> commonMoves = new ArrayList<>();
  private final List<EncodedExpression> expressions;

  /** By the number of the subject. It has null for a subject that has no target. */
  private final List<@Nullable GroupFilter> groups = new ArrayList<>();

  private final List<Moves.OfSource> ofSources = new ArrayList<>();
  private final List<Moves.OfZone> ofZone = new ArrayList<>();
  private final MoveLimiter limiter = new MoveLimiter(0);
  private TokenBucket allowance = new TokenBucket(0, 0, 0);
  private final TokenBucket batches;
  private final TokenBucket alarmsWhileHeld;
  private boolean isHeldBack;
  private Assignment assignment;
  private List<TrackedSource> sources = List.of();
  private double noiseMultiple;
  private long beatUs = Long.MIN_VALUE / 2;
  private boolean isPlanned;
  private int movesHeard;

  /** Alarms, and reports for instants between beats. These come first in the budget. */
  private int othersHeard;

  private long reviewAtUs = NEVER;
  private long sendAtUs = Long.MIN_VALUE;

  /** Takes the assignment's sources, by position. */
  public TrackedZone(Assignment assignment, List<TrackedSource> sources, long nowUs) {
    this.alarmsWhileHeld = new TokenBucket(1, 1, nowUs);
    this.batches = new TokenBucket(BATCHES_AT_ONCE, BATCHES_PER_SECOND, nowUs);
    this.assignment = assignment;

    List<String> metrics = assignment.metrics().stream().map(Metric::name).toList();
    this.expressions = metrics.stream().map(SeriesSelector::of).map(EncodedExpression::of).toList();
    this.metricNumbers = numbersByName(metrics);
    for (int metric = 0; metric < metrics.size(); metric++) {
      trackedMetrics.add(new TrackedMetric(metric));
      commonMoves.add(new CommonMove(metric));
    }
    reassign(assignment, sources);
  }

  /** Takes the session's next roster. Nothing is lost of the sources that keep their positions. */
  public void reassign(Assignment next, List<TrackedSource> nextSources) {
    // A move that waits to be sent names only a position, which another source may now have.
    ofSources.removeIf(move -> sources.get(move.position()) != nextSources.get(move.position()));
    for (int position = 0; position < nextSources.size(); position++) {
      if (position >= sources.size() || sources.get(position) != nextSources.get(position)) {
        nextSources.get(position).place(position, metricNumbers, trackedMetrics);
      }
    }
    assignment = next;
    sources = nextSources;
    BitSet occupied = next.occupied();
    limiter.setSources(occupied.cardinality());
    for (int metric = 0; metric < commonMoves.size(); metric++) {
      commonMoves.get(metric).sampleFrom(values(metric, occupied.stream()));
    }
  }

  /** Sets whether to pass on nothing but one alarm a second. */
  public void setHeldBack(boolean isOverCeiling) {
    isHeldBack = isOverCeiling;
  }

  public boolean isPlanned() {
    return isPlanned;
  }

  /**
   * Takes a plan that the layout has applied, and returns the positions of the sources whose rules
   * have changed.
   */
  public List<Integer> follow(Plan plan, Layout layout, long nowUs) {
    plan.removed().stream().forEach(number -> aim(number, null, layout));
    plan.regrouped().forEach(changed -> regroup(changed.number(), layout));
    MovePlan moves = plan.moves();
    if (moves == null) {
      return List.of();
    }
    isPlanned = true;
    noiseMultiple = moves.noiseMultiple();
    limiter.setShare(moves.budget(), nowUs);
    double perSecond = MOST_OF_BUDGET * moves.budget() + SPARE_MOVES;
    allowance = new TokenBucket(perSecond, perSecond, nowUs);
    moves.targets().forEach(next -> aim(next.number(), next.target(), layout));
    List<GroupFilter> all = allGroups();
    commonMoves.forEach(commonMove -> commonMove.follow(all));
    trackedMetrics.forEach(TrackedMetric::forgetTargets);
    all.forEach(GroupFilter::addTargetToMembers);
    List<Integer> changed = new ArrayList<>();
    for (int position = 0; position < sources.size(); position++) {
      if (sources.get(position).review(this::wantedRule)) {
        changed.add(position);
      }
    }
    return changed;
  }

  /**
   * Changes to sums are counted from the latest beat that any source has reported. A report for an
   * instant between beats is only counted, since it does not move the agent's filters.
   */
  public void onReport(TrackedSource source, List<String> gauges, Report report, TimeFix now) {
    if (!assignment.timetable().isBeat(report.instantUs())) {
      othersHeard++;
      return;
    } else if (report.instantUs() < beatUs || report.instantUs() > now.time().latestUs()) {
      return;
    } else if (report.instantUs() > beatUs) {
      beatUs = report.instantUs();
      commonMoves.forEach(CommonMove::onBeat);
      ofZone.clear();
      ofSources.replaceAll(Moves.OfSource::withoutChange);
    }
    for (int gauge = 0; gauge < gauges.size(); gauge++) {
      TrackedValue value = source.value(gauges.get(gauge));
      if (value != null) {
        value.onReport(report.readings().get(gauge), beatUs);
      }
    }
    reviewAtUs = now.monotonicUs() + EstimateTimes.REVIEW_LULL_US;
  }

  /** Returns the positions of the sources to pause, of which there are usually none. */
  public IntStream onMove(TrackedSource source, List<String> gauges, Move move, TimeFix now) {
    TrackedValue value =
        move.gauge() < gauges.size() ? source.value(gauges.get(move.gauge())) : null;
    if (value != null && Double.isFinite(move.value())) {
      CommonMove commonMove = commonMoves.get(value.metric());
      value.onMove(move, now.time().latestUs(), commonMove.factor());
      if (move.isAlarm() && (!isHeldBack || alarmsWhileHeld.tryTake(now.monotonicUs()))) {
        ofSources.add(value.passOn(move, beatUs));
      }
      passOn(commonMove);
      passOnFor(value.groups(), now.monotonicUs());
    }
    if (move.isAlarm()) {
      othersHeard++;
      return IntStream.empty();
    }
    source.countMove();
    movesHeard++;
    return limiter.onMove(beatUs, now.monotonicUs()) ? unsampledSources() : IntStream.empty();
  }

  public GaugeStatistics statistics(GaugeRequest request) {
    WireReader.require(
        request.metric() < assignment.metrics().size()
            && request.sources().allBelow(sources.size()),
        "an unknown gauge");
    List<TrackedValue> values = values(request.metric(), request.sources().stream());
    return new GaugeStatistics(
        assignment.session(),
        request.metric(),
        values.stream().map(TrackedValue::statistics).toList());
  }

  /** Sends what is due, and returns when to be called again. */
  public long poll(long nowUs, Consumer<Frame> uplink) {
    if (nowUs >= reviewAtUs) {
      reviewAtUs = NEVER;
      review(nowUs);
    }
    if (hasNews() && nowUs >= sendAtUs) {
      uplink.accept(takeNews());
      sendAtUs =
          nowUs + (batches.tryTake(nowUs) ? EstimateTimes.BATCH_US : EstimateTimes.SLOW_BATCH_US);
    }
    return Math.min(reviewAtUs, hasNews() ? sendAtUs : NEVER);
  }

  /**
   * Every deleted metric leaves the same placeholder at its index. Each repeat of it gets a name
   * that no gauge can have, so that there is an entry for every index.
   */
  private static Map<String, Integer> numbersByName(List<String> metrics) {
    Map<String, Integer> numbers = new HashMap<>();
    for (int index = 0; index < metrics.size(); index++) {
      String name = metrics.get(index);
      numbers.put(numbers.containsKey(name) ? name + " " + index : name, index);
    }
    return numbers;
  }

  private MoveRule wantedRule(TrackedValue value) {
    return MoveRules.wanted(
        value, trackedMetrics.get(value.metric()), commonMoves.get(value.metric()), noiseMultiple);
  }

  /** A beat's reports bring news of moves that were lost, or were too small to send. */
  private void review(long nowUs) {
    long previousBeatUs = beatUs - assignment.timetable().beatUs();
    sources.forEach(source -> source.forgetIfSilentSince(previousBeatUs));
    commonMoves.forEach(this::passOn);
    passOnFor(allGroups(), nowUs);
  }

  /** Moves that change no group still count against the budget, and so are told of at last. */
  private boolean hasNews() {
    boolean heardMany = isPlanned && movesHeard + othersHeard > sources.size() / 4 + SPARE_MOVES;
    return !ofSources.isEmpty() || !ofZone.isEmpty() || heardMany;
  }

  private Moves takeNews() {
    Moves news =
        new Moves(
            assignment.session(),
            beatUs,
            movesHeard,
            othersHeard,
            List.copyOf(ofSources),
            List.copyOf(ofZone));
    ofSources.clear();
    ofZone.clear();
    movesHeard = 0;
    othersHeard = 0;
    return news;
  }

  /**
   * The sources that are sampled for a common move are never paused, so sums are still followed.
   */
  private IntStream unsampledSources() {
    BitSet sampled = new BitSet();
    commonMoves.forEach(move -> move.sample().forEach(value -> sampled.set(value.position())));
    return IntStream.range(0, sources.size()).filter(position -> !sampled.get(position));
  }

  private void passOn(CommonMove commonMove) {
    Moves.OfZone move = isHeldBack ? null : commonMove.takeMove(beatUs);
    if (move != null) {
      ofZone.add(move);
    }
  }

  /** Passing a source on can put another of its groups out, so those are looked at again. */
  private void passOnFor(Collection<GroupFilter> suspects, long nowUs) {
    Deque<GroupFilter> unchecked = new ArrayDeque<>(suspects);
    while (!unchecked.isEmpty()) {
      TrackedValue value = unchecked.remove().nextToPassOn(beatUs, noiseMultiple);
      if (value != null) {
        if (isHeldBack || !allowance.tryTake(nowUs)) {
          return;
        }
        ofSources.add(value.passOn(beatUs));
        unchecked.addAll(value.groups());
      }
    }
  }

  private List<GroupFilter> allGroups() {
    return groups.stream().filter(Objects::nonNull).toList();
  }

  private void aim(int number, @Nullable Target target, Layout layout) {
    WireReader.require(number < layout.size(), "a target for an unknown subject");
    while (groups.size() <= number) {
      groups.add(null);
    }
    GroupFilter group = groups.get(number);
    if (group != null && target != null) {
      group.aimAt(target);
    } else if (group != null) {
      groups.set(number, null);
      group.close();
    } else if (target != null) {
      groups.set(number, groupOf(layout.subject(number), target));
    }
  }

  private void regroup(int number, Layout layout) {
    GroupFilter group = number < groups.size() ? groups.get(number) : null;
    if (group != null) {
      group.close();
      groups.set(number, groupOf(layout.subject(number), group.target()));
    }
  }

  /** Returns null if series stand in for the gauge on all the subject's sources. */
  private @Nullable GroupFilter groupOf(@Nullable Subject subject, Target target) {
    int metric = subject == null ? -1 : expressions.indexOf(subject.question().expression());
    WireReader.require(metric >= 0, "a target for a subject that is not of a gauge");
    IntStream members = Objects.requireNonNull(subject).usualSources().stream();
    List<TrackedValue> gauges = values(metric, members);
    return gauges.isEmpty()
        ? null
        : new GroupFilter(subject.combination(), trackedMetrics.get(metric), gauges, target);
  }

  private List<TrackedValue> values(int metric, IntStream positions) {
    return positions.mapToObj(position -> sources.get(position).value(metric)).toList();
  }
}
