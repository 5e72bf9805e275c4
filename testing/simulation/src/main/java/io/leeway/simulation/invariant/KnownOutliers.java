package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.Truth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A member that was last heard above its limit is not assumed to be below it once it is missing.
 * The promise does not outlast every failover, so it is checked only while the cluster is
 * unchanged.
 */
final class KnownOutliers implements Invariant {
  /** By then every coordinator that still serves has heard of a change. */
  private static final long SETTLED_US = 4_000_000;

  private record Series(String source, Metric metric) {}

  private record Observation(long instantUs, double limit) {}

  private final Truth truth;
  private final Map<Series, Observation> heardAbove = new HashMap<>();

  /** By query and group, the latest answer that was checked. */
  private final Map<List<Object>, Answer> checked = new HashMap<>();

  KnownOutliers(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    if (claim.moments().size() != 1 || answer.reason() == Reason.CATALOG_UNCONFIRMED) {
      return;
    }
    if (!isReadAgain(claim)) {
      checkAssumptions(claim);
    }
    if (claim.namesAllMissing()) {
      claim
          .moments()
          .get(0)
          .without(claim::missingOf)
          .sums()
          .forEach(sum -> noteOutliers(sum, answer.timestampUs()));
    }
  }

  /** An answer is held to what had been heard when it was first given. */
  private boolean isReadAgain(Claim claim) {
    Answer answer = claim.answer();
    Answer last = checked.put(List.of(answer.query(), claim.labels()), answer);
    return last != null
        && last.timestampUs() == answer.timestampUs()
        && last.result() == answer.result();
  }

  private void checkAssumptions(Claim claim) {
    for (Part part : claim.answer().result().coverage().missing().parts()) {
      if (part.zone().isOfUnenrolled() && part.reason() == Reason.DUPLICATE_SOURCE) {
        // A twin that is listed by itself is not the server whose values answers have counted.
        continue;
      }
      Metric metric =
          claim
              .matching()
              .flatMap(MemberValues::sums)
              .map(MemberValues::metric)
              .filter(one -> one.name().equals(part.assumed().name()))
              .findAny()
              .orElseThrow();
      for (int member = 0; member < part.sources().size(); member++) {
        boolean open = part.assumed().rangeOf(member).hi() == Double.POSITIVE_INFINITY;
        // A new run is listed with its own limit, which may be higher than its record's.
        double limitOfRun =
            part.zone().isOfUnenrolled()
                ? part.zone().member(part.sources().get(member)).assumedRange(metric).hi()
                : Double.NEGATIVE_INFINITY;
        require(
            open
                || !isKnownAbove(
                    new Series(part.id(member), metric), limitOfRun, claim.answer().timestampUs()),
            part.id(member) + " was last heard above its limit",
            claim);
      }
    }
  }

  private void noteOutliers(MemberValues reported, long instantUs) {
    reported
        .values()
        .forEach(
            (source, value) -> {
              double limit = reported.maxOf(source);
              if (value > limit) {
                heardAbove.put(
                    new Series(source, reported.metric()), new Observation(instantUs, limit));
              }
            });
  }

  /** If it has been above its limit ever since, it cannot have been heard below. */
  private boolean isKnownAbove(Series series, double limitOfRun, long instantUs) {
    Observation last = heardAbove.get(series);
    return last != null
        && last.instantUs() < instantUs
        && truth.catalogHistory().clusterChangedUs() < last.instantUs() - SETTLED_US
        && truth.stayed(
            series.source(),
            series.metric(),
            new TimeInterval(last.instantUs(), truth.nowUs()),
            value -> value > Math.max(last.limit(), limitOfRun));
  }
}
