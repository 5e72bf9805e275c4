package io.leeway.relay.estimate;

import io.leeway.protocol.datagram.MoveOrder;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One source's values, which its agent numbers by gauge and the session by metric. */
final class TrackedSource {
  private final String id;
  private final List<String> metrics;
  private final List<TrackedValue> byMetric;
  private @Nullable AgentRun agent;
  private @Nullable AgentRun reviewed;
  private int moves;

  TrackedSource(String id, int position, List<String> metrics) {
    this.id = id;
    this.metrics = metrics;
    this.byMetric =
        IntStream.range(0, metrics.size()).mapToObj(i -> new TrackedValue(position, i)).toList();
  }

  String id() {
    return id;
  }

  /** Null until it has reported in this session. */
  @Nullable AgentRun agent() {
    return agent;
  }

  List<TrackedValue> values() {
    return byMetric;
  }

  /** Null if the gauge is of no declared metric. */
  @Nullable TrackedValue value(AgentRun run, int gauge) {
    int metric = gauge < run.gauges().size() ? metrics.indexOf(run.gauges().get(gauge)) : -1;
    return metric < 0 ? null : byMetric.get(metric);
  }

  void onReport(AgentRun run, Report report) {
    agent = run;
    for (int gauge = 0; gauge < report.readings().size(); gauge++) {
      TrackedValue value = value(run, gauge);
      if (value != null) {
        value.onReport(report.readings().get(gauge).middle(), report.instantUs());
      }
    }
  }

  void countMove() {
    moves++;
  }

  /** Whether its present run has had an order worked out, and has sent no move since. */
  boolean isQuiet() {
    return moves == 0 && Objects.equals(agent, reviewed);
  }

  /** How many moves it has sent since the last call. */
  int takeMoveCount() {
    int count = moves;
    moves = 0;
    return count;
  }

  MoveOrder order(AgentRun run, Function<TrackedValue, MoveRule> wanted) {
    reviewed = run;
    List<MoveRule> rules = new ArrayList<>();
    for (int gauge = 0; gauge < run.gauges().size(); gauge++) {
      TrackedValue value = value(run, gauge);
      rules.add(value == null ? MoveRule.NONE : wanted.apply(value));
    }
    return new MoveOrder(id, run.incarnation(), rules);
  }

  /** The greatest {@link MoveRules#difference} of any gauge whose value is known. */
  double difference(AgentRun run, List<MoveRule> ordered, List<MoveRule> wanted) {
    double most = 0;
    for (int gauge = 0; gauge < wanted.size(); gauge++) {
      TrackedValue value = value(run, gauge);
      if (value != null && !Double.isNaN(value.heard())) {
        most =
            Math.max(
                most, MoveRules.difference(ordered.get(gauge), wanted.get(gauge), value.heard()));
      }
    }
    return most;
  }
}
