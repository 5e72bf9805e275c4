package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.SchemaChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Finds the groups of a corrected query in which a tolerated share holds only because of the
 * correction. That adds members which lack a gauge or a label, and may join the members of all its
 * groups. The share must still hold in each group, among the members that it had as it was put.
 */
final class Dilution {
  private final Tolerance tolerance;
  private final Expression expression;
  private final boolean takesGauges;
  private final Roster roster;
  private final RosterScanner scanner;

  /** The labels of servers that it is grouped by, but that do not divide its members. */
  private final List<String> labels;

  /** The values of those labels in each group that lacks too many. */
  private final Set<List<String>> hidden = new HashSet<>();

  /** Takes the results of the first terms, which are those of the formula. */
  Dilution(
      Query query,
      List<? extends ResolvedTerm> terms,
      List<TermResult> results,
      Roster roster,
      RosterScanner scanner) {
    this.tolerance = query.tolerance();
    this.expression = query.expression();
    this.takesGauges = expression.schema().prefersGauges();
    this.roster = roster;
    this.scanner = scanner;
    boolean applies = expression.schema().stored() != null && tolerance.percent().signum() > 0;
    this.labels =
        applies && results.stream().anyMatch(this::restsOnShare)
            ? expression.formula().labels().stream()
                .filter(label -> !expression.by().contains(label) && isWithdrawn(label))
                .toList()
            : List.of();
    for (int index = 0; applies && index < results.size(); index++) {
      if (restsOnShare(results.get(index))) {
        search(terms.get(index), results.get(index));
      }
    }
  }

  boolean hidesAny() {
    return !hidden.isEmpty();
  }

  /** Whether the value with these labels lacks more of its own members than is tolerated. */
  boolean hides(Labels ofValue) {
    return hidden.contains(groupOf(ofValue::get));
  }

  private boolean restsOnShare(TermResult result) {
    return result.missing() > tolerance.count()
        && tolerance.allows(result.missing(), result.members());
  }

  private boolean isWithdrawn(String label) {
    return SchemaChecker.isWithdrawn(label, expression, roster);
  }

  private void search(ResolvedTerm resolved, TermResult result) {
    Term term = resolved.term();
    List<String> required =
        term.selector().matchers().stream()
            .filter(matcher -> matcher.passesAbsent() && !matcher.asWritten().accepts(""))
            .map(Matcher::label)
            .filter(this::isWithdrawn)
            .toList();
    String gauge = term.expression().metrics().get(0);
    Map<List<String>, Integer> missingByGroup = new HashMap<>();
    for (Part part : result.missingMembers().parts()) {
      for (int index = 0; index < part.sources().size(); index++) {
        Member member = part.zone().member(part.sources().get(index));
        if ((!takesGauges || member.metrics().hasGaugeOrSeries(gauge))
            && required.stream().noneMatch(label -> member.label(label).isEmpty())) {
          missingByGroup.merge(groupOf(member::label), 1, Integer::sum);
        }
      }
    }
    missingByGroup.forEach(
        (group, missing) -> {
          MemberSet own = resolved.resolvePart(selectorOf(term, required, group), roster, scanner);
          int members = (takesGauges ? own.countingFor(gauge) : own.countingFor(term)).members();
          if (!tolerance.allows(missing, members)) {
            hidden.add(group);
          }
        });
  }

  private List<String> groupOf(UnaryOperator<String> valueOf) {
    return labels.stream().map(valueOf).toList();
  }

  private Selector selectorOf(Term term, List<String> required, List<String> group) {
    List<Matcher> matchers = new ArrayList<>();
    for (Matcher matcher : term.selector().matchers()) {
      matchers.add(required.contains(matcher.label()) ? matcher.asWritten() : matcher);
    }
    for (int index = 0; index < labels.size(); index++) {
      matchers.add(new Matcher(labels.get(index), Matcher.Operator.EQUALS, group.get(index)));
    }
    return new Selector(matchers);
  }
}
