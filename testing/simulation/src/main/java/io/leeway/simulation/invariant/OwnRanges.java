package io.leeway.simulation.invariant;

import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.simulation.truth.Biography;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.CatalogHistory.Enrolment;
import io.leeway.simulation.truth.ClaimedMembers;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.NarrowedRanges;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A missing member costs its own range. The interval allows for all of that range, whatever the
 * member last held, and for no more unless the member was last heard beyond it.
 */
final class OwnRanges implements Invariant {
  private final Truth truth;
  private final NarrowedRanges narrowed;

  /**
   * For each zone whose values this run of a coordinator has counted, the number of the first
   * answer that did.
   */
  private final Map<String, Long> firstCounted = new HashMap<>();

  /** The number of the answer that is being checked. */
  private long answerNumber;

  /** A coordinator that started before every server has had nothing to forget. */
  private final boolean startedAfterServers;

  private final AwaitedDisks disks;

  /** For each server that this run of a coordinator has counted, the first answer that did. */
  private final Map<String, Long> firstCountedServers = new HashMap<>();

  OwnRanges(Truth truth, CoordinatorHost host) {
    this.startedAfterServers = !truth.fleet().isEmpty();
    this.disks = new AwaitedDisks(truth, host);
    if (startedAfterServers) {
      host.world().network().tap(disks);
    }
    this.truth = truth;
    this.narrowed = truth.catalogHistory().narrowedRanges();
  }

  /**
   * Says which answer the next claims are of, by the order in which answers were first given. One
   * that is read again knows nothing of what was heard after it.
   */
  void onAnswer(long number) {
    answerNumber = number;
    disks.onAnswer();
  }

  @Override
  public void check(Claim claim) {
    Range range = claim.answer().range();
    if (range == null || range.equals(Range.ALL)) {
      return;
    }
    require(
        claim
            .matching()
            .flatMap(claim::forgettingMissing)
            .anyMatch(unknown -> allowsForAll(range, unknown, claim)),
        "it does not allow for all that a missing member may hold",
        claim);
    for (Part part : claim.answer().result().coverage().missing().parts()) {
      List<List<String>> excesses =
          claim
              .matching()
              .flatMap(MemberValues::sums)
              .filter(sum -> sum.metric().name().equals(part.assumed().name()))
              .map(sum -> excessesOf(part, sum, claim.answer().timestampUs()))
              .distinct()
              .toList();
      require(
          excesses.contains(List.of()), "it assumes more than the limits of " + excesses, claim);
    }
    if (claim.moments().size() == 1 && (claim.isBounded() || claim.rosters().size() == 1)) {
      Set<String> ids = new HashSet<>(claim.moments().get(0).values().keySet());
      for (Part part : claim.answer().result().coverage().missing().parts()) {
        IntStream.range(0, part.sources().size())
            .mapToObj(part::id)
            .map(ClaimedMembers::idOf)
            .forEach(ids::remove);
      }
      if (startedAfterServers && disks.isAnyAwaitedAt(claim.answer().timestampUs())) {
        ids.forEach(id -> firstCountedServers.putIfAbsent(id, answerNumber));
      }
      claim.rosters().get(0).zones().stream()
          .filter(zone -> !wasCounted(zone.name()))
          .filter(zone -> zone.members().stream().map(Member::id).anyMatch(ids::contains))
          .forEach(zone -> firstCounted.put(zone.name(), answerNumber));
    }
  }

  private boolean wasCounted(String zone) {
    return firstCounted.getOrDefault(zone, Long.MAX_VALUE) <= answerNumber;
  }

  private static boolean allowsForAll(Range range, MemberValues unknown, Claim claim) {
    return claim.assuming(unknown).anyMatch(assumed -> assumed.isAtLeast(range.lo()))
        && claim.assuming(unknown).anyMatch(assumed -> assumed.isAtMost(range.hi()));
  }

  private List<String> excessesOf(Part part, MemberValues sum, long instantUs) {
    return IntStream.range(0, part.sources().size())
        .filter(member -> !assumesNoMore(part, member, sum, instantUs))
        .mapToObj(member -> part.id(member) + " in " + part.assumed().rangeOf(member))
        .toList();
  }

  /** Between beats, a higher limit that counts from the next beat is allowed for too. */
  private double limitOf(String id, MemberValues sum, long instantUs) {
    CatalogHistory history = truth.catalogHistory();
    if (history.timetablesSince(instantUs).stream().allMatch(one -> one.isBeat(instantUs))) {
      return sum.maxOf(id);
    }
    long nextBeatByUs = instantUs + history.slowestTimetableSince(instantUs).beatUs();
    return history.enrolments().stream()
        .filter(enrolment -> Math.max(enrolment.proposedUs(), enrolment.startUs()) > instantUs)
        .filter(enrolment -> Math.min(enrolment.proposedUs(), enrolment.startUs()) <= nextBeatByUs)
        .flatMap(enrolment -> enrolment.roster().zones().stream())
        .flatMap(zone -> zone.members().stream())
        .filter(member -> member.id().equals(id))
        .map(
            member ->
                member.limits().byMetric().getOrDefault(sum.metric().name(), sum.metric().max()))
        .reduce(sum.maxOf(id), Math::max);
  }

  /**
   * An end may be open only if the member has really been beyond it, or has not been heard since it
   * was narrowed.
   */
  private boolean assumesNoMore(Part part, int member, MemberValues sum, long instantUs) {
    Metric metric = sum.metric();
    Range assumed = part.assumed().rangeOf(member);
    String id = ClaimedMembers.idOf(part.id(member));
    if (mayHaveRunWithSeries(part.zone().member(part.sources().get(member)), metric, instantUs)) {
      return true;
    }
    if (part.reason() == Reason.ZONE_SILENT
        && assumed.equals(Range.ALL)
        && startedAfterServers
        && !wasCounted(part.zone().name())) {
      // Those that last heard the zone may have died with what they knew.
      return true;
    }
    if (assumed.equals(Range.ALL)
        && startedAfterServers
        && disks.isAnyAwaitedAt(instantUs)
        && firstCountedServers.getOrDefault(id, Long.MAX_VALUE) > answerNumber) {
      // Only the disk of a coordinator that has not started may know where it was last heard.
      return true;
    }
    TimeInterval soFar = new TimeInterval(0, truth.nowUs());
    if (assumed.lo() == Double.NEGATIVE_INFINITY
        && !narrowed.isUnchecked(id, metric.name(), Mark.UNCHECKED_BELOW, instantUs)
        && truth.catalogHistory().enrolments().stream()
            .map(enrolment -> declaredIn(enrolment, metric))
            .noneMatch(then -> truth.reached(id, metric, soFar, value -> value < then.min()))) {
      return false;
    }
    if (assumed.hi() <= sum.maxOf(part.id(member))) {
      return true;
    } else if (assumed.hi() != Double.POSITIVE_INFINITY) {
      // A list stays in force while its zone is silent or a new relay only adds to it, and it may
      // have runs that have since been succeeded.
      long listedUs =
          part.reason() == Reason.ZONE_SILENT
              ? Long.MIN_VALUE
              : part.zone().isOfUnenrolled()
                  ? instantUs
                  : truth.hearing().lastWholeListUs(part.zone().name(), instantUs);
      return assumed.hi()
          <= declarationsOfLists(part, id, metric, instantUs)
              .flatMap(declared -> limitsOfRuns(id, declared, listedUs))
              .reduce(limitOf(part.id(member), sum, instantUs), Math::max);
    } else if (limitsOfRuns(id, metric, instantUs)
        .anyMatch(
            limit -> truth.hearing().wasLastHeardAbove(id, metric.name(), instantUs + 1, limit))) {
      return true;
    }
    if (part.zone().isOfUnenrolled()
        && truth
            .hearing()
            .wasLastHeardAbove(id, metric.name(), instantUs + 1, sum.maxOf(part.id(member)))) {
      // An undescribed run is compared with the instant's declaration, whose roster does not list
      // it.
      return true;
    }
    if (declarationsOfLists(part, id, metric, instantUs)
        .anyMatch(declared -> wasRunHeardAbove(id, declared))) {
      // The list that is in force may have been made under an earlier declaration.
      return true;
    }
    return narrowed.isUnchecked(id, metric.name(), Mark.UNCHECKED_ABOVE, instantUs)
        || wasRunHeardAbove(id, metric)
        || truth.catalogHistory().enrolments().stream()
            .anyMatch(enrolment -> wasAboveLimit(id, metric, enrolment, instantUs));
  }

  /** Returns the instant's declaration, and any under which a list in force may name a server. */
  private Stream<Metric> declarationsOfLists(Part part, String id, Metric metric, long instantUs) {
    long listedUs = Math.max(truth.hearing().lastListedUs(id), lastRecordCountsFromUs(id));
    // An instant between beats also goes by the list of its beat.
    long lastBeatUs = instantUs - truth.catalogHistory().slowestTimetableSince(instantUs).beatUs();
    boolean mayBeListed =
        part.zone().isOfUnenrolled()
            || part.reason() == Reason.ZONE_SILENT
            || listedUs >= truth.hearing().lastWholeListUs(part.zone().name(), lastBeatUs);
    return Stream.concat(
            Stream.of(metric),
            truth.catalogHistory().enrolments().stream()
                .filter(enrolment -> mayBeListed && enrolment.committedUs() <= listedUs)
                .map(enrolment -> declaredIn(enrolment, metric)))
        .distinct();
  }

  /** Until a new record counts, a zone's owner adds its run to the lists that the relay gives. */
  private long lastRecordCountsFromUs(String id) {
    long fromUs = Long.MIN_VALUE;
    List<Member> before = List.of();
    for (Enrolment enrolment : truth.catalogHistory().enrolments()) {
      List<Member> records =
          enrolment.roster().zones().stream()
              .filter(zone -> !zone.isOfUnenrolled() && zone.positionOf(id) >= 0)
              .map(zone -> zone.member(zone.positionOf(id)))
              .toList();
      fromUs = before.containsAll(records) ? fromUs : enrolment.startUs();
      before = records;
    }
    return fromUs;
  }

  /** A successor inherits what was heard, which is then compared with its own limit. */
  private boolean wasRunHeardAbove(String id, Metric metric) {
    List<Biography> runs = truth.fleet().runsOf(id);
    return runs.stream()
        .anyMatch(run -> runs.stream().anyMatch(other -> run.wasHeardAboveLimitOf(other, metric)));
  }

  /** A run with inputs that lacks the gauge or a label may have any number of series instead. */
  private boolean mayHaveRunWithSeries(Member member, Metric metric, long instantUs) {
    // The inventory's record of a server does not say whether its runs have inputs.
    String id = ClaimedMembers.idOf(member.id());
    return truth.fleet().runsOf(id).stream().anyMatch(Biography::hasInputs)
        && truth
            .fleet()
            .unsucceededAt(id, instantUs)
            .anyMatch(
                run ->
                    !run.gauges().contains(metric.name())
                        || !run.labels().keySet().containsAll(member.labels().keySet()));
  }

  /** A member that was beyond an earlier declaration is not taken to be within a later one. */
  private static Metric declaredIn(Enrolment enrolment, Metric metric) {
    int index = enrolment.roster().metricIndex(metric.name());
    return index < 0 ? metric : enrolment.roster().metrics().get(index);
  }

  /**
   * Whether it has been above its limit in this version of the roster, at an instant that could
   * still be answered once the version was committed. It may since have raised that limit, and the
   * limit may count only from the next beat. A member that fell silent before then is judged by its
   * last reading.
   */
  private boolean wasAboveLimit(String id, Metric metric, Enrolment enrolment, long instantUs) {
    long lifetimeUs = truth.catalogHistory().slowestTimetableSince(0).answerLifetimeUs();
    return enrolment.roster().zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(member -> member.id().equals(id))
        .map(
            member ->
                member
                    .limits()
                    .byMetric()
                    .getOrDefault(metric.name(), declaredIn(enrolment, metric).max()))
        .anyMatch(
            limit ->
                truth.hearing().wasLastHeardAbove(id, metric.name(), instantUs, limit)
                    || truth.reached(
                        id,
                        metric,
                        new TimeInterval(enrolment.committedUs() - lifetimeUs, truth.nowUs()),
                        value -> value > limit));
  }

  /**
   * A record also stands for the runs of its id that may have come after the one that it describes.
   */
  private Stream<Double> limitsOfRuns(String id, Metric metric, long instantUs) {
    return truth
        .fleet()
        .unsucceededAt(id, instantUs)
        .map(config -> metric.assumedRange(config.limits()).hi());
  }
}
