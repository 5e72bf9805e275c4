package io.leeway.bench.fleet;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.graph.Sheet;
import io.leeway.model.query.Query;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.time.Clock;
import io.leeway.workload.Operation;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.SeriesQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Has the agents' code compiled before the first step, by playing some throwaway stores on a clock
 * of their own. Nothing is sent, and no real agent is touched. A real server interprets its first
 * scrapes on its own processor, where a fleet's process would interpret thousands at once.
 */
final class Rehearsal implements Clock {
  private static final int SERVERS = 600;
  private static final int STEPS = 24;
  private static final int QUERIES = 48;

  private final Readings readings = new Readings();
  private long nowUs;

  private Rehearsal() {}

  static void run(Workload workload, BooleanSupplier hasTime) {
    if (!hasTime.getAsBoolean()) {
      return;
    }
    Exporters exporters = workload.exporters().orElseThrow();
    List<ServerExpression> expressions = expressionsOf(workload);
    for (int i = 0; i < Math.min(SERVERS, workload.fleet().size()) && hasTime.getAsBoolean(); i++) {
      ExporterInput input =
          new ExporterInput(
              exporters.create(i), workload.outline(), i, set -> Labels.of(set.labels()));
      new Rehearsal()
          .play(workload.fleet().server(i), input, expressions, workload.outline().stepUs());
    }
  }

  @Override
  public long monotonicUs() {
    return nowUs;
  }

  @Override
  public long wallUs() {
    return nowUs;
  }

  /** Half of the expressions are there from the start, and the others come one by one. */
  private void play(Server server, ExporterInput input, List<ServerExpression> all, long stepUs) {
    SeriesStore store = new SeriesStore(this, server.id(), server.labels());
    input.connect(store);
    ReadingsEncoder encoder = new ReadingsEncoder();
    Sheet sheet = new Sheet();
    for (int step = 0, next = 0; step < STEPS; step++) {
      for (; next < Math.min(all.size(), all.size() / 2 + step); next++) {
        store.addExpressions(List.of(all.get(next)));
        sheet.add(next, 0, store.readerOf(all.get(next)));
      }
      input.advance();
      input.publish();
      store.profile().withoutValues();
      nowUs += stepUs;
      readings.clear(encoder.keys());
      sheet.read(nowUs, nowUs, readings);
      encoder.encode(readings);
    }
  }

  private static List<ServerExpression> expressionsOf(Workload workload) {
    return workload.operations().stream()
        .filter(it -> it instanceof Operation.Put put && put.question() instanceof SeriesQuestion)
        .limit(QUERIES)
        .flatMap(put -> Query.parse(((Operation.Put) put).text()).expression().terms().stream())
        .flatMap(term -> expressionOf(term, workload.fleet().server(0)))
        .distinct()
        .toList();
  }

  private static Stream<ServerExpression> expressionOf(Term term, Server server) {
    List<String> lacked = new ArrayList<>(term.selector().openLabels());
    lacked.removeAll(server.labels().keySet());
    return Stream.ofNullable(Specialiser.of(term, lacked));
  }
}
