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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the server expressions that relays have ordered, and reads them for reports. */
final class ExpressionReporter {

  /** Agents that share a thread make one report at a time, and so need only one set of rows. */
  private static final ThreadLocal<Readings> READINGS = ThreadLocal.withInitial(Readings::new);

  /** Agents that share a process decode each expression once, and share the result. */
  private static final Map<EncodedExpression, WeakReference<Decoded>> IN_USE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The expression is empty if this build cannot read it, and is then reported as unknown. */
  private record Decoded(EncodedExpression encoded, Optional<ServerExpression> expression) {}

  /** An expression that has been ordered, and its line once the store has been told of it. */
  private record Ordered(Decoded decoded, int token, Sheet.@Nullable Line line) {}

  private final SeriesStore store;
  private final GaugeSeries gauges;
  private final ReadingsEncoder encoder = new ReadingsEncoder();

  private final Map<Long, Ordered> byId = new LinkedHashMap<>();

  private Sheet sheet = new Sheet(List.of());

  private final DroppedWindows droppedWindows = new DroppedWindows();

  ExpressionReporter(SeriesStore store, GaugeSeries gauges) {
    this.store = store;
    this.gauges = gauges;
  }

  void obey(ExpressionOrder order) {
    boolean hasChanged = false;
    for (long id : order.dropped()) {
      Ordered dropped = byId.remove(id);
      if (dropped != null) {
        dropped.decoded().expression().ifPresent(droppedWindows::add);
        hasChanged = true;
      }
    }
    for (ExpressionOrder.Addition added : order.added()) {
      EncodedExpression expression = added.expression();
      Ordered known = byId.get(expression.id());
      if (known == null
          ? byId.size() < EncodedReadings.MAX_EXPRESSIONS
          : known.token() != added.token()) {
        byId.put(expression.id(), new Ordered(decode(expression), added.token(), null));
        hasChanged = true;
      }
    }
    if (hasChanged) {
      evaluateAll();
    }
  }

  void onNewId() {
    store.onNewId();
  }

  void recover() {
    encoder.startAgain();
    takeOver(this);
  }

  void takeOver(ExpressionReporter predecessor) {
    predecessor.byId.forEach((id, it) -> byId.put(id, new Ordered(it.decoded(), it.token(), null)));
    evaluateAll();
  }

  private void evaluateAll() {
    List<ServerExpression> all = new ArrayList<>(byId.size());
    byId.values().forEach(it -> it.decoded().expression().ifPresent(all::add));
    gauges.atInstant().setExpressions(all);
    all.addAll(droppedWindows.windows());
    store.setExpressions(all);
    List<Sheet.Line> lines = new ArrayList<>(byId.size());
    for (Map.Entry<Long, Ordered> entry : byId.entrySet()) {
      Ordered it = entry.getValue();
      Sheet.Line line = it.line();
      if (line == null) {
        Reader reader =
            it.decoded().expression().map(gauges::readerOf).orElse(Reader.NOT_EVALUATED);
        line = new Sheet.Line(entry.getKey(), it.token(), reader);
        entry.setValue(new Ordered(it.decoded(), it.token(), line));
      }
      lines.add(line);
    }
    sheet = sheet.withLines(lines);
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
    if (byId.isEmpty()) {
      return null;
    }
    store.beginReport();
    gauges.atInstant().evaluate(fromUs, untilUs);
    Readings readings = READINGS.get();
    readings.clear(encoder.keys());
    sheet.read(fromUs, untilUs, readings);
    return encoder.encode(readings);
  }

  private static Decoded decode(EncodedExpression encoded) {
    WeakReference<Decoded> shared = IN_USE.get(encoded);
    Decoded decoded = shared == null ? null : shared.get();
    if (decoded == null) {
      decoded = new Decoded(encoded, tryToDecode(encoded));
      // The map would otherwise keep its earlier key, which nothing holds.
      IN_USE.remove(encoded);
      IN_USE.put(encoded, new WeakReference<>(decoded));
    }
    return decoded;
  }

  private static Optional<ServerExpression> tryToDecode(EncodedExpression encoded) {
    try {
      return Optional.of(encoded.decode());
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }
}
