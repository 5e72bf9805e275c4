package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps servers that lack a label from diluting a tolerated share. They are members of a term that
 * requires the label, although few may have series with it. So the share must also hold among the
 * members that have those of the required labels which a missing one has.
 */
final class Dilution {
  private Dilution() {}

  /** Returns whether a term is within the tolerance as a whole, but not in some such part. */
  static boolean lacksTooMany(
      Tolerance tolerance,
      ResolvedTerm resolved,
      TermResult result,
      Roster roster,
      RosterScanner scanner) {
    if (result.missing() <= tolerance.count()
        || !tolerance.allows(result.missing(), result.members())) {
      return false;
    }
    Term term = resolved.term();
    Map<List<Matcher>, Integer> missingByTests =
        missingByTests(requiredOfSome(term, roster), result);
    for (List<Matcher> tests : missingByTests.keySet()) {
      List<Matcher> all = new ArrayList<>(term.selector().matchers());
      all.addAll(tests);
      int members =
          resolved.resolvePart(new Selector(all), roster, scanner).countingFor(term).members();
      int missing =
          missingByTests.entrySet().stream()
              .filter(some -> some.getKey().containsAll(tests))
              .mapToInt(Map.Entry::getValue)
              .sum();
      if (!tolerance.allows(missing, members)) {
        return true;
      }
    }
    return false;
  }

  /** A member that has none of a declared metric is not counted, and so dilutes nothing. */
  private static List<Matcher> requiredOfSome(Term term, Roster roster) {
    return term.selector().matchers().stream()
        .filter(test -> term.gaugeLabels() == null && test.passesAbsent())
        .filter(
            test -> !roster.lacksLabel(test.label()) && !roster.commonNames().allHave(test.label()))
        .map(Matcher::asWritten)
        .filter(test -> !test.accepts(""))
        .toList();
  }

  /** Counts the missing members by the tests that their own labels pass, if they pass any. */
  private static Map<List<Matcher>, Integer> missingByTests(
      List<Matcher> tests, TermResult result) {
    Map<List<Matcher>, Integer> counts = new HashMap<>();
    if (!tests.isEmpty()) {
      for (MissingMembers.Part part : result.missingMembers().parts()) {
        part.sources().stream()
            .mapToObj(
                position -> tests.stream().filter(part.zone().member(position)::passes).toList())
            .filter(passed -> !passed.isEmpty())
            .forEach(passed -> counts.merge(passed, 1, Integer::sum));
      }
    }
    return counts;
  }
}
