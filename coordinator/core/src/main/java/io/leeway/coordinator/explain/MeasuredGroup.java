package io.leeway.coordinator.explain;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Operand;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.formula.Formula;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Readings;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The measured members of one group, and the answer that their readings would give. */
final class MeasuredGroup {
  private final Query query;
  private final List<List<MeasuredMember>> byTerm = new ArrayList<>();

  MeasuredGroup(Query query) {
    this.query = query;
    query.expression().terms().forEach(term -> byTerm.add(new ArrayList<>()));
  }

  void add(int term, MeasuredMember member) {
    byTerm.get(term).add(member);
  }

  Query query() {
    return query;
  }

  List<MeasuredMember> members(int term) {
    return byTerm.get(term);
  }

  /** Null if it has none, as a ratio may not. */
  @Nullable Range value() {
    if (byTerm.stream().anyMatch(List::isEmpty)) {
      return null;
    }
    return Evaluation.ofGauges(query, results(), members(0).size(), WorkMeter.unlimited())
        .result()
        .range();
  }

  /** Each term's value. It must have a {@link #value}. */
  Formula.Inputs inputs() {
    List<Operand> operands = Evaluation.operandsOf(query.expression(), results());
    return new Formula.Inputs(operands.stream().map(Operand::overAll).toList(), 0);
  }

  private List<TermResult> results() {
    return IntStream.range(0, byTerm.size()).mapToObj(this::find).toList();
  }

  /** Readings involve no filters, so any width that they leave comes from clock error. */
  double clockShare() {
    Range value = value();
    if (value == null || value.width() == 0) {
      return 0;
    }
    double allowed = query.bound().allowedWidth(value);
    return allowed == 0 ? 1 + value.width() : value.width() / allowed;
  }

  private TermResult find(int term) {
    List<MeasuredMember> members = members(term);
    Metric metric = members.get(0).metric();
    Reduction reduction = query.expression().terms().get(term).reduction();
    List<Readings> readings = List.of(new AsRead(members));
    // A quantile is sharp only near its focus, which the first pass finds.
    Interval focus = reduction.reduce(readings, metric, Interval.ZERO).value();
    TermSummary summary =
        new TermSummary(members.size(), reduction.reduce(readings, metric, focus), List.of());
    return TermResult.complete(0, 0, metric, summary);
  }

  private record AsRead(List<MeasuredMember> members) implements Readings {
    @Override
    public int size() {
      return members.size();
    }

    @Override
    public String id(int member) {
      return members.get(member).id();
    }

    @Override
    public Interval value(int member) {
      return members.get(member).reading();
    }

    @Override
    public Interval extremes(int member) {
      return value(member);
    }

    @Override
    public Interval sum() {
      return members.stream().map(MeasuredMember::reading).reduce(Interval.ZERO, Interval::plus);
    }
  }
}
