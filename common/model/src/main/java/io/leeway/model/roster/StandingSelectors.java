package io.leeway.model.roster;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries the selectors of standing queries from one roster to the next. Each roster that is asked
 * about becomes a numbered <i>step</i>, and its difference from the step before goes only to the
 * selectors that it touches. Any other selector's census holds at the new step as it is.
 */
final class StandingSelectors {
  /** This is more than the rosters that are in use at once. */
  private static final int STEPS_KEPT = 6;

  private record Step(long number, Roster roster, List<MemberSetCache> touched) {}

  private final RosterScanner scanner;

  private final SelectorIndex index = new SelectorIndex();
  private final List<Step> newestFirst =
      new ArrayList<>(List.of(new Step(0, Roster.EMPTY, List.of())));

  StandingSelectors(RosterScanner scanner) {
    this.scanner = scanner;
  }

  SelectorIndex index() {
    return index;
  }

  long newestStep() {
    return newestFirst.get(0).number();
  }

  Roster newestRoster() {
    return newestFirst.get(0).roster();
  }

  /** Returns the number of a roster's step, and takes that step first if the roster is new. */
  long stepOf(Roster roster) {
    long known = find(roster);
    return known < 0 ? stepTo(roster) : known;
  }

  /** Returns the selectors that may differ between two rosters, or null if that is not known. */
  @Nullable List<MemberSetCache> touchedBetween(Roster one, Roster other) {
    long second = stepOf(other);
    long first = find(one);
    if (first < 0) {
      return null;
    }
    List<MemberSetCache> touched = new ArrayList<>();
    newestFirst.stream()
        .filter(
            step ->
                Math.min(first, second) < step.number() && step.number() <= Math.max(first, second))
        .forEach(step -> touched.addAll(step.touched()));
    return touched;
  }

  private long find(Roster roster) {
    for (int age = 0; age < newestFirst.size(); age++) {
      if (newestFirst.get(age).roster() == roster) {
        return newestFirst.get(age).number();
      }
    }
    return -1;
  }

  private long stepTo(Roster roster) {
    Step step = new Step(newestStep() + 1, roster, new ArrayList<>());
    if (!index.isEmpty()) {
      index.route(
          scanner.differenceBetween(newestRoster(), roster).changes(),
          (cache, changes) -> {
            cache.onChanges(step.number(), changes);
            step.touched().add(cache);
            scanner.onStep();
          });
    }
    newestFirst.add(0, step);
    if (newestFirst.size() > STEPS_KEPT) {
      newestFirst.remove(STEPS_KEPT);
    }
    return step.number();
  }
}
