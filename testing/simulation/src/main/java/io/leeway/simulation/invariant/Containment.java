package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.TrueValue;
import java.util.List;

/** A bounded or a widened range holds the true value, and so does the range of those reporting. */
final class Containment implements Invariant {
  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    Range range = answer.range();
    // An interval with no ends claims nothing, not even that there is a value.
    if (range != null && !range.equals(Range.ALL)) {
      require(
          claim
              .matching()
              .anyMatch(
                  moment ->
                      claim.assuming(moment).anyMatch(assumed -> assumed.isAtLeast(range.lo()))
                          && claim
                              .assuming(moment)
                              .anyMatch(assumed -> assumed.isAtMost(range.hi()))),
          "the true value is outside the range",
          claim);
    }
    Range reported = answer.reported();
    if (reported != null) {
      int unnamed = answer.missing() - claim.listedAsMissing();
      require(
          claim
              .matching()
              .map(claim::overReported)
              .anyMatch(rest -> couldBe(reported, rest, unnamed)),
          "the value of the members that reported is outside `reported`",
          claim);
    }
  }

  /**
   * Where the answer does not name all who are missing, the range must at least reach between the
   * values that leaving out the largest and the smallest would give.
   */
  private static boolean couldBe(Range reported, MemberValues rest, int unnamed) {
    if (unnamed == 0) {
      return rest.isWithin(reported);
    }
    if (rest.denominator() != null) {
      return rest.leavingOutUpTo(unnamed).anyMatch(some -> some.isAtLeast(reported.lo()))
          && rest.leavingOutUpTo(unnamed).anyMatch(some -> some.isAtMost(reported.hi()));
    }
    List<Double> known = rest.values().values().stream().filter(v -> !v.isNaN()).sorted().toList();
    int reporting = rest.members().size() - unnamed;
    if (reporting < 1 || reporting > known.size()) {
      return false;
    }
    List<Double> smallest = known.subList(0, reporting);
    List<Double> largest = known.subList(known.size() - reporting, known.size());
    // Not in order for a count of what is below a threshold.
    double one = TrueValue.of(rest.query(), smallest).orElseThrow().doubleValue();
    double other = TrueValue.of(rest.query(), largest).orElseThrow().doubleValue();
    return Math.min(one, other) <= reported.hi() && Math.max(one, other) >= reported.lo();
  }
}
