package io.leeway.agent;

import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.SeriesStore.Reader;
import io.leeway.agent.series.Sheet;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.wire.MalformedMessageException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the server expressions that relays have ordered, and reads them for reports. */
final class ExpressionReporter {

  /** Agents that share a thread make one report at a time, and so need only one set of rows. */
  private static final ThreadLocal<Readings> READINGS = ThreadLocal.withInitial(Readings::new);

  /** Agents that share a process share one copy of each expression. */
  private static final Map<ServerExpression, WeakReference<ServerExpression>> IN_USE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SeriesStore store;
  private final GaugeSeries gauges;
  private final ReadingsEncoder encoder = new ReadingsEncoder();

  /** By id. Empty for one that this build cannot read, which is then reported as unknown. */
  private final Map<Long, Optional<ServerExpression>> expressions = new LinkedHashMap<>();

  /** By id, the number of the token that each is charged to. */
  private final Map<Long, Integer> tokens = new HashMap<>();

  private Sheet sheet = new Sheet(List.of());

  private final DroppedWindows droppedWindows = new DroppedWindows();

  ExpressionReporter(SeriesStore store, GaugeSeries gauges) {
    this.store = store;
    this.gauges = gauges;
  }

  void obey(ExpressionOrder order) {
    for (long id : order.dropped()) {
      expressions.getOrDefault(id, Optional.empty()).ifPresent(droppedWindows::add);
      expressions.remove(id);
      tokens.remove(id);
    }
    for (ExpressionOrder.Addition added : order.added()) {
      EncodedExpression expression = added.expression();
      if (expressions.size() < EncodedReadings.MAX_EXPRESSIONS) {
        expressions.computeIfAbsent(expression.id(), id -> decode(expression));
        tokens.put(expression.id(), added.token());
      }
    }
    evaluateAll();
  }

  void onNewId() {
    store.onNewId();
  }

  void recover() {
    encoder.startAgain();
    evaluateAll();
  }

  void takeOver(ExpressionReporter predecessor) {
    expressions.putAll(predecessor.expressions);
    tokens.putAll(predecessor.tokens);
    evaluateAll();
  }

  private void evaluateAll() {
    List<ServerExpression> decoded =
        expressions.values().stream().flatMap(Optional::stream).toList();
    store.setExpressions(Stream.concat(decoded.stream(), droppedWindows.stream()).toList());
    gauges.atInstant().setExpressions(decoded);
    List<Sheet.Line> lines = new ArrayList<>();
    expressions.forEach(
        (id, expression) ->
            lines.add(
                new Sheet.Line(
                    id,
                    tokens.getOrDefault(id, 0),
                    expression.map(gauges::readerOf).orElse(Reader.NOT_EVALUATED))));
    sheet = new Sheet(lines);
  }

  /** The relay lacks names that earlier reports spelt out. */
  void onNewReader() {
    encoder.startAgain();
  }

  /** For an instant between two readings of the monotonic clock. Null if there are none. */
  @Nullable EncodedReadings read(long fromUs, long untilUs) {
    if (droppedWindows.expire(untilUs)) {
      evaluateAll();
    }
    if (expressions.isEmpty()) {
      return null;
    }
    store.beginReport();
    gauges.atInstant().evaluate(fromUs, untilUs);
    Readings readings = READINGS.get();
    readings.clear(encoder.keys());
    sheet.read(fromUs, untilUs, readings);
    return encoder.encode(readings);
  }

  private static Optional<ServerExpression> decode(EncodedExpression encoded) {
    try {
      ServerExpression own = encoded.decode();
      ServerExpression shared = IN_USE.computeIfAbsent(own, WeakReference::new).get();
      return Optional.of(shared == null ? own : shared);
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }
}
