package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.simulation.truth.MemberValues;
import java.util.stream.IntStream;

/**
 * A missing member costs its own range. The interval allows for all of that range, whatever the
 * member last held, and for no more unless the member was last heard beyond it.
 */
final class OwnRanges implements Invariant {
  @Override
  public void check(Claim claim) {
    Range range = claim.answer().range();
    if (range == null || range.equals(Range.ALL)) {
      return;
    }
    require(
        claim
            .matching()
            .anyMatch(moment -> allowsForAll(range, moment.forgetting(claim::missingOf), claim)),
        "it does not allow for all that a missing member may hold",
        claim);
    for (Part part : claim.answer().estimate().coverage().missing().parts()) {
      require(
          claim.matching().flatMap(MemberValues::sums).anyMatch(sum -> assumesNoMore(part, sum)),
          "it assumes more of " + part + " than their limits",
          claim);
    }
  }

  private static boolean allowsForAll(Range range, MemberValues unknown, Claim claim) {
    return claim.assuming(unknown).anyMatch(assumed -> assumed.isAtLeast(range.lo()))
        && claim.assuming(unknown).anyMatch(assumed -> assumed.isAtMost(range.hi()));
  }

  private static boolean assumesNoMore(Part part, MemberValues sum) {
    Metric metric = part.metric();
    return sum.metric().equals(metric)
        && IntStream.range(0, part.sources().size())
            .allMatch(
                member -> {
                  double hi = metric.rangeOfOne(part.assumed().value(member)).hi();
                  return hi == Double.POSITIVE_INFINITY
                      || hi <= sum.maxOf(part.id(member)) + metric.tick();
                });
  }
}
