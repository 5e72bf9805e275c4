package io.leeway.relay.evidence;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.KeyValidator;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that a relay was last asked for, each of which is costly to decode. They outlast
 * plans and sessions, but not a change of the declared ranges, on which they rest.
 */
final class KnownColumns {
  private final Long2ObjectMap<Column> byId = new Long2ObjectOpenHashMap<>();
  private final Map<KeyValidator, KeyValidator> validators = new HashMap<>();
  private Map<String, Range> declared = Map.of();

  /** Takes the metrics of a new session. */
  void declare(List<Metric> metrics) {
    Map<String, Range> ranges = new HashMap<>();
    metrics.forEach(metric -> ranges.put(metric.name(), metric.range()));
    if (!ranges.equals(declared)) {
      declared = ranges;
      keepOnly(List.of());
    }
  }

  Column of(EncodedExpression expression) {
    return byId.computeIfAbsent(
        expression.id(), (long first) -> new Column(expression, validators, declared));
  }

  /** Forgets all but some, which it must have given. */
  void keepOnly(List<Column> columns) {
    if (columns.size() < byId.size()) {
      byId.clear();
      validators.clear();
      for (Column column : columns) {
        byId.put(column.encoded().id(), column);
        KeyValidator validator = column.validator();
        if (validator != null) {
          validators.put(validator, validator);
        }
      }
    }
  }
}
