package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The senders whose series were dropped when their metric was given up, and that have not been
 * heard since. Each leaves its metric unknown until it is forgotten, as any silent sender does.
 */
final class AwaitedSenders {
  /** Beyond so many, only the metric is remembered, and beyond twice as many, only the time. */
  private static final int MAX_SENDERS = 2_000;

  private static final UUID ANY_SENDER = new UUID(0, 0);

  /** A sender is known by a digest of its text, which may be large. */
  private record Key(String metric, UUID sender) {
    static Key of(String metric, Object sender) {
      return new Key(metric, UUID.nameUUIDFromBytes(sender.toString().getBytes(UTF_8)));
    }
  }

  private final Staleness staleness;
  private final Map<Key, Long> heardAtUs = new HashMap<>();
  private long overflowedAtUs = Long.MIN_VALUE;

  AwaitedSenders(Staleness staleness) {
    this.staleness = staleness;
  }

  /** Notes that what a sender had sent by a certain time was not kept. */
  void onDropped(String metric, Object sender, long atUs) {
    if (SeriesLimits.isBeyondQueries(metric)) {
      return;
    }
    Key own = Key.of(metric, sender);
    boolean hasRoom = heardAtUs.size() < MAX_SENDERS || heardAtUs.containsKey(own);
    Key key = hasRoom ? own : new Key(metric, ANY_SENDER);
    if (heardAtUs.size() < 2 * MAX_SENDERS || heardAtUs.containsKey(key)) {
      heardAtUs.merge(key, atUs, Math::max);
    } else {
      overflowedAtUs = Math.max(overflowedAtUs, atUs);
    }
  }

  void onKept(String metric, Object sender) {
    if (!heardAtUs.isEmpty()) {
      heardAtUs.remove(Key.of(metric, sender));
    }
  }

  /** Marks their metrics as unknown. A metric that is unknown already keeps its reason. */
  void report(Scrape.Builder scrape, long nowUs) {
    long oldestUs = nowUs - staleness.forgetAfterUs();
    heardAtUs.values().removeIf(atUs -> atUs < oldestUs);
    heardAtUs.keySet().stream()
        .map(Key::metric)
        .distinct()
        .flatMap(name -> Histogram.metricsOf(name).stream())
        .forEach(metric -> scrape.unknown(metric, Unknown.INPUT_FAILED));
    if (overflowedAtUs >= oldestUs) {
      scrape.othersUnknown(Unknown.TOO_MANY_SERIES);
    }
  }
}
