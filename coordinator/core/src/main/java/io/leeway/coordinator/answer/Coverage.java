package io.leeway.coordinator.answer;

import io.leeway.model.query.Tolerance;
import java.util.List;

/**
 * How much of its membership a value has.
 *
 * @param tolerated whether no more are missing than the query tolerates; so true if none are
 * @param excluded how many selected sources are not members, because they are in maintenance or do
 *     not have the metric. For a ratio it is the greater of its two sums'
 */
public record Coverage(int members, MissingMembers missing, boolean tolerated, int excluded) {
  static final Coverage NONE = new Coverage(0, MissingMembers.NONE, true, 0);

  static Coverage of(int members, MissingMembers missing, Tolerance tolerance) {
    return new Coverage(members, missing, tolerance.allows(missing.count(), members), 0);
  }

  /** Of the groups of a query, to each of which the tolerance applies by itself. */
  static Coverage ofGroups(List<Coverage> groups) {
    return new Coverage(
        groups.stream().mapToInt(Coverage::members).sum(),
        MissingMembers.ofDisjoint(groups.stream().map(Coverage::missing).toList()),
        groups.stream().allMatch(Coverage::tolerated),
        groups.stream().mapToInt(Coverage::excluded).sum());
  }

  /**
   * Of a ratio that has so many members in its two sums together. A share must hold for each sum
   * too, or a large denominator could hide that most of the numerator is missing.
   */
  Coverage over(Coverage denominator, int inEither, Tolerance tolerance) {
    Coverage both = of(inEither, missing.union(denominator.missing, inEither), tolerance);
    return new Coverage(
        inEither, both.missing, both.tolerated && tolerated && denominator.tolerated, 0);
  }

  boolean isComplete() {
    return missing.count() == 0;
  }
}
