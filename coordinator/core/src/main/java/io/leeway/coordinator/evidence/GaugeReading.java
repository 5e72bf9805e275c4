package io.leeway.coordinator.evidence;

import io.leeway.model.roster.Member;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server must have for a plain aggregate that is read as series to take its gauge alone.
 * Such a server has one series at most, so it costs no more than its own range while it is missing.
 */
record GaugeReading(List<String> metrics, List<String> labels) {
  /** Returns null if the expression may read series on any server. */
  static @Nullable GaugeReading of(ServerExpression expression) {
    List<String> labels = new ArrayList<>();
    return asksForGauges(expression, labels)
        ? new GaugeReading(expression.metrics(), List.copyOf(labels))
        : null;
  }

  boolean appliesTo(Member member) {
    return !member.metrics().open()
        && metrics.stream().allMatch(member.metrics()::includes)
        && (member.labels().keySet().containsAll(labels)
            || Collections.disjoint(member.metrics().series(), metrics));
  }

  /** Adds the labels on which that depends to the list. */
  private static boolean asksForGauges(ServerExpression part, List<String> labels) {
    if (part instanceof SeriesSelector selector) {
      List<List<String>> requests = selector.labelsForGauge().toList();
      requests.forEach(labels::addAll);
      return !requests.isEmpty() && selector.offset().isZero();
    }
    boolean addsNoSeries =
        part instanceof Constant
            || part instanceof Aggregation
            || (part instanceof Binary binary && binary.operator() != Operator.OR);
    return addsNoSeries && part.operands().stream().allMatch(each -> asksForGauges(each, labels));
  }
}
