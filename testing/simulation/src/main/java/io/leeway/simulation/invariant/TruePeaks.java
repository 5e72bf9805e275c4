package io.leeway.simulation.invariant;

import io.leeway.model.query.Aggregate;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.Truth;
import java.util.function.Predicate;

/** Some member reached an answer's peak, between the beat before its timestamp and its delivery. */
final class TruePeaks implements Invariant {
  private final Truth truth;

  TruePeaks(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Double peak = claim.answer().result().peak();
    if (peak == null) {
      return;
    }
    long timestampUs = claim.answer().timestampUs();
    boolean ofMax = claim.query().aggregate() == Aggregate.MAX;
    Predicate<Double> asFar = value -> ofMax ? value >= peak : value <= peak;
    require(
        claim.matching().anyMatch(moment -> anyReached(moment, timestampUs, asFar)),
        "no member reached its peak",
        claim);
  }

  private boolean anyReached(MemberValues moment, long timestampUs, Predicate<Double> asFar) {
    return moment.members().stream()
        .anyMatch(id -> truth.reached(id, moment.metric(), window(id, timestampUs), asFar));
  }

  /** An agent keeps to the longer beat until it has heard that the lease was shortened. */
  private TimeInterval window(String source, long timestampUs) {
    long beatUs = truth.hearing().longestBeatSinceUs(source, timestampUs);
    return new TimeInterval(timestampUs - beatUs, truth.nowUs());
  }
}
