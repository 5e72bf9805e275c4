package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.Pages;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Once faults have stopped, every coordinator comes to be healthy, the roster to be the fleet, and
 * every query to be bounded, beat after beat. In a large cluster that is at its home, and wherever
 * it is watched or read.
 */
final class Recovery {
  /** For messages still in flight, timeouts, and two changes of the roster one after the other. */
  private static final int BEATS_TO_RECOVER = 10;

  private static final int BEATS_TO_PROVE_IT = 3;
  private static final int BEATS_AFTER_AN_OUTAGE = 2;

  /** Past the time at which evidence is due, even by the slowest clock. */
  private static final long LOOK_AFTER_US = AnswerTimes.LOCAL_DUE_US + 150_000;

  /** For a read, besides a round trip between coordinators. */
  private static final long READ_US = 500_000;

  /** Of one query, as documented. */
  private static final int MAX_GROUPS = 1_000;

  /** The share of a value by which a busy server's report may round it, as documented. */
  private static final double ROUNDING_OF_SERIES = 1.0 / 16_384;

  private static final long NEVER = Long.MAX_VALUE;

  private final TrialContext context;
  private final Fleet fleet;
  private final ClockDoubts doubts;
  private final Watchers watchers;
  private final BooleanSupplier writesFinished;

  /** When some coordinator became unable to write its pages, for as long as one is. */
  private long catalogCutUs = NEVER;

  Recovery(TrialContext context, Fleet fleet, Watchers watchers, BooleanSupplier writesFinished) {
    this.watchers = watchers;
    this.context = context;
    this.fleet = fleet;
    this.doubts = new ClockDoubts(context.world());
    context.world().network().tap(doubts);
    this.writesFinished = writesFinished;
  }

  /**
   * Runs the world until it has recovered.
   *
   * @param graceUs how much longer than usual to allow. It is asked at each beat, since a change of
   *     the lease may be committed only after the faults have stopped
   */
  void await(LongSupplier graceUs) {
    int goodBeats = 0;
    while (goodBeats < BEATS_TO_PROVE_IT) {
      long beatUs = context.timetable().beatAfter(context.nowUs());
      context.timeline().runUntil(beatUs + lookAfterUs());
      Optional<String> complaint = complaints(beatUs).findFirst();
      goodBeats = complaint.isEmpty() ? goodBeats + 1 : 0;
      long deadlineUs =
          context.calmFromUs()
              + graceUs.getAsLong()
              + BEATS_TO_RECOVER * context.timetable().beatUs();
      if (complaint.isPresent() && beatUs > deadlineUs) {
        throw new Violation(
            this, "faults stopped at " + context.calmFromUs() + ", yet " + complaint.get());
      }
    }
  }

  /**
   * Cuts a recovered cluster off from its catalog. Every beat must stay as good as it was, from the
   * first of the outage until the catalog is back.
   */
  void checkWithoutTheCatalog(SeededRandom random) {
    context.timeline().runUntil(context.nowUs() + random.between(0, context.timetable().beatUs()));
    context.trace().note("the catalog loses its majority");
    Runnable restore = context.world().log().impair((host, way) -> true, Conditions.CUT);
    setCatalogCut(true);
    for (int beat = 0; beat < BEATS_TO_PROVE_IT + BEATS_AFTER_AN_OUTAGE; beat++) {
      long beatUs = context.timetable().beatAfter(context.nowUs());
      context.timeline().runUntil(beatUs + lookAfterUs());
      Optional<String> complaint = complaints(beatUs).findFirst();
      if (complaint.isPresent()) {
        throw new Violation(this, "only the catalog was lost, yet " + complaint.get());
      } else if (beat == BEATS_TO_PROVE_IT - 1) {
        restore.run();
      }
    }
    setCatalogCut(false);
  }

  /** Says whether some coordinator is unable to write its pages. */
  void setCatalogCut(boolean isCut) {
    catalogCutUs = isCut ? context.nowUs() : NEVER;
  }

  /**
   * Reads every query of a recovered cluster, at a coordinator that may have answered only some.
   */
  void checkReads(CoordinatorHost host) {
    long beatUs = context.timetable().beatAfter(context.nowUs());
    context.timeline().runUntil(beatUs + lookAfterUs());
    Set<StandingQuery> unread = new HashSet<>(context.catalog().queries().values());
    for (StandingQuery query : context.catalog().queries().values()) {
      Runnable check =
          () -> {
            Answer answer = host.coordinatorApi().latest(query);
            if (!isGood(answer, query, beatUs)) {
              throw new Violation(
                  this, "a read of " + query.query() + " at " + host + " gives " + answer);
            }
            unread.remove(query);
          };
      host.request(coordinatorApi -> coordinatorApi.whenAnswered(Set.of(query.id()), check));
    }
    context.timeline().runUntil(context.nowUs() + context.scale().longestRoundTripUs() + READ_US);
    if (!unread.isEmpty()) {
      throw new Violation(this, host + " has not answered the reads of " + unread);
    }
  }

  /** Long links get longer, but never past the expiry of the previous beat's answers. */
  long lookAfterUs() {
    long pathUs = 2 * context.scale().longestRoundTripUs();
    return Math.min(LOOK_AFTER_US + pathUs, Timetable.PREVIOUS_EXPIRY_US);
  }

  Stream<String> complaints(long beatUs) {
    if (!writesFinished.getAsBoolean()) {
      return Stream.of("a write is unacknowledged");
    }
    if (context.catalog().rosters().latest().zones().stream()
        .anyMatch(zone -> !zone.maintenance().isEmpty())) {
      return Stream.of("some maintenance has not ended");
    }
    return Stream.of(
            fleet.servers().stream().flatMap(this::complaints),
            fleet.servers().stream().filter(Server::isStaying).flatMap(this::uncheckedGauges),
            context.world().coordinators().stream().flatMap(host -> complaints(host, beatUs)),
            context.catalog().queries().values().stream()
                .flatMap(query -> complaints(query, beatUs)))
        .flatMap(some -> some);
  }

  private Stream<String> complaints(StandingQuery query, long beatUs) {
    List<CoordinatorHost> hosts = context.world().coordinators();
    long answerers =
        hosts.stream()
            .filter(host -> isGood(host.coordinatorApi().latest(query), query, beatUs))
            .count();
    return answerers >= (query.query().alert() == null ? 1 : Math.min(2, hosts.size()))
        ? Stream.empty()
        : Stream.of("too few coordinators answer " + query.query() + " well");
  }

  boolean mustAnswer(CoordinatorHost host, StandingQuery query) {
    return context.world().coordinators().size() <= ClusterSize.SMALL.most()
        || (query.query().alert() != null
            && query.query().alert().forUs() > 0
            && !context.catalog().pages().of(query.id()).isEmpty())
        || watchers.isWatched(host, query.id());
  }

  private Stream<String> complaints(Server server) {
    Zone zone = context.catalog().rosters().zoneOf(server.id());
    Member enrolled = zone == null ? null : zone.member(zone.positionOf(server.id()));
    SourceConfig config = server.host().config();
    Member wanted =
        server.isStaying()
            ? new Member(
                server.id(),
                config.labels(),
                config.limits(),
                MemberMetrics.of(config.gauges()).withInputs(context.hasSeries()))
            : null;
    return Objects.equals(enrolled, wanted)
        ? Stream.empty()
        : Stream.of("the roster has " + enrolled + " in place of " + wanted);
  }

  /** Until it is recorded as heard under a range, its absence would leave an end open. */
  private Stream<String> uncheckedGauges(Server server) {
    return server.host().config().gauges().stream()
        .filter(
            gauge -> context.truth().catalogHistory().narrowedRanges().awaits(server.id(), gauge))
        .map(gauge -> server.id() + " has not been compared with the range of " + gauge);
  }

  private Stream<String> complaints(CoordinatorHost host, long beatUs) {
    CoordinatorApi coordinatorApi = host.coordinatorApi();
    if (!host.isHealthy()) {
      return Stream.of(host + " is not healthy: " + coordinatorApi.problem());
    }
    return context.catalog().queries().values().stream()
        .filter(query -> mustAnswer(host, query))
        .filter(query -> !isGood(coordinatorApi.latest(query), query, beatUs))
        .map(query -> host + " answers " + query.query() + " with " + coordinatorApi.latest(query));
  }

  boolean isGood(Answer answer, StandingQuery query, long beatUs) {
    if (answer.timestampUs() < beatUs || answer.revision() != query.revision()) {
      return false;
    }
    if (!query.query().expression().isOfGauges()) {
      return answer.status() == Status.BOUNDED
          || (answer.missing() == 0 && isExcused(answer, query.query()));
    }
    GaugeFormula formula = context.truth().formulas().get(query.query().expression().toString());
    if (formula != null) {
      return answer.status() == Status.BOUNDED
          || formula.lacksMembers(context.catalog().rosters().latest());
    }
    if (answer.status() == Status.BOUNDED
        && !TrueValue.hasMembers(query.query(), context.catalog().rosters().latest())) {
      // An alert over no members is never decided.
      return true;
    }
    return answer.groups().isEmpty()
        ? isGood(answer.result(), query.query(), answer.timestampUs())
        : answer.groups().stream()
            .allMatch(
                group ->
                    isGood(
                        group.result(),
                        TrueValue.ofGroup(query.query(), group.labels()),
                        answer.timestampUs()));
  }

  /** A query of series with no member missing may have no series, or too many groups. */
  private boolean isExcused(Answer answer, Query query) {
    Pages pages = context.truth().pages();
    SeriesQuestion question = pages.questionOf(query.expression().toString());
    if (question == null) {
      return answer.reason() == Reason.NO_SERIES || answer.reason() == Reason.NO_MEMBERS;
    }
    Roster roster = context.catalog().rosters().latest();
    return question.accounts(roster, pages, answer.timestampUs()).stream()
        .map(account -> question.valueOver(account).size())
        .allMatch(
            groups ->
                answer.reason() == Reason.TOO_MANY_GROUPS ? groups > MAX_GROUPS : groups == 0);
  }

  /** An alert that need not wait must be decided too. A ratio's members are its denominator's. */
  private boolean isGood(Result result, Query query, long instantUs) {
    if (result.status() == Status.BOUNDED) {
      Alert alert = query.alert();
      return alert == null
          || alert.forUs() > 0
          || result.alert() != AlertState.UNKNOWN
          || isOnThreshold(query, alert, instantUs)
          || mayAwaitItsPage(query, alert, instantUs);
    }
    List<Term> terms = query.expression().terms();
    Roster roster = context.catalog().rosters().latest();
    Range range = result.range();
    if (result.reason() == Reason.CLOCK_UNCERTAIN && range != null) {
      return doubts.explain(context, query, Map.of(), result, range, range, instantUs);
    } else if (result.reason() == Reason.TOO_WIDE) {
      return isTooWideByRounding(result, query, roster, instantUs);
    }
    return result.reason() == Reason.NO_MEMBERS
        && (TrueValue.members(terms.get(terms.size() - 1), roster).findAny().isEmpty()
            || waitsForLabel(terms.get(0), roster));
  }

  /** A gauge that is read as a series is rounded as one, so the finest bounds cannot be met. */
  private boolean isTooWideByRounding(Result result, Query query, Roster roster, long instantUs) {
    List<String> rounded =
        TrueValue.mayHaveSeries(query, roster, context.truth().fleet()).map(Member::id).toList();
    Range range = result.range();
    return range != null
        && !rounded.isEmpty()
        && context.truth().moments(query, instantUs).stream()
            .anyMatch(
                moment -> {
                  double rounding = moment.widthFromRounding(rounded, ROUNDING_OF_SERIES);
                  return rounding > result.allowedWidth()
                      && range.width() - result.allowedWidth() <= rounding;
                });
  }

  /** Whether it has no members and tests a label that no server has, and that series may have. */
  private static boolean waitsForLabel(Term term, Roster roster) {
    List<Member> all = roster.zones().stream().flatMap(zone -> zone.members().stream()).toList();
    return TrueValue.members(term, roster).findAny().isEmpty()
        && term.selector().matchers().stream()
            .anyMatch(
                test ->
                    !test.accepts("")
                        && all.stream().allMatch(one -> one.label(test.label()).isEmpty()));
  }

  /**
   * An alert with a tolerance is unknown at its first beat, until its page has been written. So a
   * cut excuses only one that has not held since the last beat whose page was due before the cut.
   */
  private boolean mayAwaitItsPage(Query query, Alert alert, long instantUs) {
    Timetable timetable = context.timetable();
    long writtenByUs = Math.min(instantUs, catalogCutUs - lookAfterUs());
    long previousUs = timetable.beatAtOrBefore(instantUs - timetable.beatUs());
    return !query.tolerance().equals(Tolerance.NONE)
        && holds(query, alert, instantUs)
        && LongStream.iterate(
                timetable.beatAtOrBefore(writtenByUs - timetable.beatUs()),
                beatUs -> beatUs <= previousUs,
                timetable::beatAfter)
            .anyMatch(beatUs -> !holds(query, alert, beatUs));
  }

  /** A count of none passes no comparison, as documented. */
  private boolean holds(Query query, Alert alert, long instantUs) {
    Threshold threshold = requireNonNull(alert.threshold());
    boolean isCount = query.expression().toString().startsWith("count(");
    Predicate<BigDecimal> passes =
        value -> TrueValue.passes(value, threshold) && !(isCount && value.signum() == 0);
    return context.truth().moments(query, instantUs).stream()
        .allMatch(moment -> moment.isCertainly(passes));
  }

  /** Intervals are rounded outwards, so none can tell which side such a value is on. */
  private boolean isOnThreshold(Query query, Alert alert, long instantUs) {
    BigDecimal level = new BigDecimal(requireNonNull(alert.threshold()).level());
    return context.truth().moments(query, instantUs).stream()
        .allMatch(moment -> moment.isCertainly(value -> value.compareTo(level) == 0));
  }
}
