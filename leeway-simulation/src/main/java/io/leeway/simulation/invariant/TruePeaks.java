package io.leeway.simulation.invariant;

import io.leeway.core.query.Aggregate;
import io.leeway.protocol.time.Bracket;
import io.leeway.simulation.truth.Moment;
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
    Double peak = claim.answer().estimate().peak();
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

  private boolean anyReached(Moment moment, long timestampUs, Predicate<Double> asFar) {
    return moment.members().stream()
        .anyMatch(id -> truth.reached(id, moment.metric(), window(id, timestampUs), asFar));
  }

  /** An agent keeps to the longer beat until it has heard that the lease was shortened. */
  private Bracket window(String source, long timestampUs) {
    long beatUs = truth.hearing().longestBeatSinceUs(source, timestampUs);
    return new Bracket(timestampUs - beatUs, truth.nowUs());
  }
}
