package io.leeway.model.query;

import io.leeway.model.keyed.Narrowing;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A way to read a term as one key of another. For example, {@code sum(m{customer="c"})} is the key
 * "c" of {@code sum by (customer) (m)}, which the queries of all other customers can share.
 *
 * <p>The shared term is of the servers that lack the label. So the two have the same members, and
 * the same value, exactly while no server has the wanted value as a label of its own.
 */
public final class Pick {
  private static final Set<Reduction> KEY_BY_KEY =
      Set.of(Reduction.SUM, Reduction.MIN, Reduction.MAX);

  private final Term shared;
  private final Matcher test;
  private final Key key;

  private Pick(Term shared, Matcher test, String value) {
    this.shared = shared;
    this.test = test;
    this.key = Key.of(value);
  }

  /** Returns one for each label by which a term could be shared. */
  public static List<Pick> allOf(Term term) {
    if (term.gaugeLabels() != null
        || !KEY_BY_KEY.contains(term.reduction())
        || !(term.expression() instanceof Aggregation root)
        || !root.by().equals(LabelChoice.NONE)
        || !root.operand().parts().stream().allMatch(Narrowing::keepsSeriesApart)) {
      return List.of();
    }
    List<Pick> picks = new ArrayList<>(1);
    for (Matcher test : term.selector().matchers()) {
      String value = test.onlyValue();
      if (value != null && !value.isEmpty() && canBecomeKey(test, term)) {
        picks.add(new Pick(groupedBy(test, term, root), test, value));
      }
    }
    return picks;
  }

  public Term shared() {
    return shared;
  }

  public Key key() {
    return key;
  }

  public String label() {
    return test.label();
  }

  public String value() {
    return key.values().get(0);
  }

  /** Selects the servers that the shared term would wrongly leave out. */
  public Selector labelledServers() {
    return new Selector(List.of(test.asWritten()));
  }

  /** A numeric label has several spellings of one value, and so several keys. */
  private static boolean canBecomeKey(Matcher test, Term term) {
    return test.passesAbsent()
        && !NumericLabels.NAMES.contains(test.label())
        && Specialiser.hasTest(term.expression(), test)
        && term.selector().matchers().stream()
            .allMatch(other -> other.equals(test) || !other.label().equals(test.label()));
  }

  private static Term groupedBy(Matcher test, Term term, Aggregation root) {
    List<Matcher> tests = new ArrayList<>(term.selector().matchers());
    tests.remove(test);
    tests.add(Matcher.ofGroup(test.label(), "", Matcher.IfAbsent.EMPTY_IN_SHARED));
    ServerExpression ofAll = Specialiser.without(List.of(test), root.operand());
    return new Term(
        term.reduction(),
        Aggregation.of(root.function(), ofAll, test.label()),
        new Selector(tests));
  }
}
