package io.leeway.coordinator.alert;

import io.leeway.coordinator.alert.UnseenBeat.Heard;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.coordinator.answer.Witnesses.Given;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an alert's condition for one group of members at a past beat.
 *
 * @param picks those of the terms for which agents evaluate a shared expression
 */
record Replayer(Query query, List<Witnesses> terms, Map<Term, Pick> picks) {
  /** Returns null if the group's own agents cannot tell all that it takes. */
  static @Nullable Replayer of(Silence silence) {
    List<Witnesses> byTerm = silence.witnesses();
    return byTerm.isEmpty() ? null : new Replayer(silence.query(), byTerm, silence.picks());
  }

  /**
   * Returns whether it holds, by the labels of a group's series.
   *
   * @param given by term and id, the values of members besides those that were heard
   */
  Function<Labels, Truth> conditionAt(
      long beatUs, List<Heard> heard, List<Map<String, Given>> given) {
    List<TermResult> results = resultsAt(beatUs, heard, given);
    for (int index = 0; index < terms.size(); index++) {
      if (results.get(index).members() == 0 && heard.get(index).members() > 0) {
        return series -> Truth.UNKNOWN;
      }
    }
    return Silence.conditionOf(query, results);
  }

  List<TermResult> resultsAt(long beatUs, List<Heard> heard, List<Map<String, Given>> given) {
    List<TermResult> results = new ArrayList<>();
    for (Term term : query.expression().terms().subList(0, terms.size())) {
      results.add(resultOf(term, beatUs, heard.get(results.size()), given.get(results.size())));
    }
    return results;
  }

  private TermResult resultOf(Term term, long beatUs, Heard heard, Map<String, Given> given) {
    Combination combination = term.reduction().combination();
    Combiner late = new Combiner(combination);
    int servers = 0;
    double count = heard.count();
    for (Map.Entry<String, Given> one : given.entrySet()) {
      List<KeyedValue> values = Silence.picked(picks.get(term), one.getValue().values());
      if (!values.isEmpty()) {
        late.addServer(one.getKey(), values);
        servers++;
        count += one.getValue().count();
      }
    }
    Combiner all = new Combiner(combination);
    all.add(heard.values());
    all.add(Silence.cellsOf(term, late.uncut(), servers));
    TermSummary summary =
        new TermSummary(
            heard.reporting() + given.size(),
            combination,
            all.uncut(),
            Double.NaN,
            true,
            List.of());
    return Silence.withNobodyMissing(term, beatUs, summary, summary.values(), count);
  }
}
