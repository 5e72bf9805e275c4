package io.leeway.coordinator.estimate;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The values that may be given estimates: those whose latest answer is bounded. While members are
 * missing, a bare number would hide that.
 */
final class ShownValues {
  private final Map<String, List<ShownValue>> byQuery = new HashMap<>();
  private List<Estimate> news = new ArrayList<>();

  /** An answer is some way behind by the time it is given, so an estimate may follow at once. */
  void onAnswer(
      LiveQuery query,
      Answer answer,
      long beatUs,
      Function<LiveTerm, @Nullable TermEstimate> terms,
      long nowUs) {
    Map<SortedMap<String, String>, Result> results = new HashMap<>();
    answer.groups().forEach(group -> results.put(group.labels(), group.result()));
    forget(answer.query());
    List<ShownValue> values = new ArrayList<>(1);
    byQuery.put(answer.query(), values);
    for (LiveGroup group : query.groups()) {
      Result result = group.labels().isEmpty() ? answer.result() : results.get(group.labels());
      Range range = result != null && result.status() == Status.BOUNDED ? result.range() : null;
      TermEstimate term = terms.apply(group.terms().get(0));
      if (result != null && range != null && term != null) {
        ShownValue value = new ShownValue(group, answer, result, range, beatUs, term);
        values.add(value);
        term.shown().add(value);
        update(value, nowUs);
      }
    }
  }

  void onChanged(TermEstimate estimate, long nowUs) {
    estimate.shown().forEach(value -> update(value, nowUs));
  }

  void forget(String query) {
    List<ShownValue> values = byQuery.remove(query);
    if (values != null) {
      values.forEach(value -> value.term().shown().remove(value));
    }
  }

  void forgetAll() {
    List.copyOf(byQuery.keySet()).forEach(this::forget);
  }

  List<Estimate> takeNews() {
    List<Estimate> taken = news;
    news = new ArrayList<>();
    return taken;
  }

  private void update(ShownValue value, long nowUs) {
    Estimate estimate = value.update(nowUs);
    if (estimate != null) {
      news.add(estimate);
    }
  }
}
