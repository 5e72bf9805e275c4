package io.leeway.simulation.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Count;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.relay.evidence.SourceReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A zone's sources, with what each truly had at one instant. Values are multiples of 1/64, so brute
 * force in doubles is exact, and they move little enough for filters to hold some of the time.
 */
final class RandomZone {
  static final int SOURCES = 6;
  static final String GAUGE = "load";
  static final List<Key> KEYS = List.of(Key.of("a"), Key.of("b"), Key.of("c"), Key.of("d"));
  static final Term KEYED = termOf("topk(2, sum by (k) (requests))");
  static final Roster ROSTER =
      Roster.EMPTY
          .withMetric(1, new Metric(GAUGE, "", 0, 1_000, 1))
          .withZone(
              2,
              0,
              "z",
              IntStream.range(0, SOURCES)
                  .mapToObj(source -> new Member("s" + source, new TreeMap<>()))
                  .toList());
  static final Zone ZONE = ROSTER.zones().get(0);

  /** What one source had. A null stands for a value that its agent does not know. */
  private record Held(@Nullable Double gauge, @Nullable Map<Key, Double> series) {}

  private final SplittableRandom random;
  private final long instantUs;
  private final List<Held> held = new ArrayList<>();

  RandomZone(SplittableRandom random, long instantUs) {
    this.random = random;
    this.instantUs = instantUs;
    for (int source = 0; source < SOURCES; source++) {
      Map<Key, Double> series = new TreeMap<>();
      KEYS.stream()
          .filter(key -> random.nextInt(8) > 0)
          .forEach(key -> series.put(key, anyValue()));
      held.add(
          new Held(
              random.nextInt(30) == 0 ? null : anyValue(),
              random.nextInt(30) == 0 ? null : series));
    }
  }

  static Term termOf(String expression) {
    return Query.parse(expression + " within 1").expression().terms().get(0);
  }

  /** Returns what a source says, which is sometimes less sharp than the truth. */
  SourceReport reportOf(int source) {
    Held truth = held.get(source);
    Member member = ZONE.member(source);
    float none = Float.NaN;
    Reading reading =
        truth.gauge() == null
            ? Reading.UNKNOWN
            : new Reading(
                truth.gauge() - anyDoubt(),
                truth.gauge() + anyDoubt(),
                random.nextInt(9) == 0 ? 500 : none,
                none);
    EncodedReadings encoded =
        new ReadingsEncoder()
            .encode(
                Map.of(EncodedExpression.of(KEYED.expression()).id(), readingOf(truth.series())));
    return new SourceReport(
        new Report(member.id(), 1, 0, instantUs, 0, false, false, List.of(reading)),
        member,
        member.fingerprint(),
        List.of(GAUGE),
        requireNonNull(new ReadingsDecoder().accept(encoded)));
  }

  /** Returns what a source adds to a term, key by key, or null if that is not known. */
  @Nullable Map<Key, Double> valuesOf(int source, Term term) {
    Held truth = held.get(source);
    if (!term.isOfGauge()) {
      return truth.series();
    } else if (truth.gauge() == null) {
      return null;
    } else if (term.reduction() instanceof Count count) {
      return Map.of(Key.NONE, truth.gauge() > count.threshold().level() ? 1.0 : 0.0);
    }
    return Map.of(term.hasKeys() ? Key.of("s" + source) : Key.NONE, truth.gauge());
  }

  private ExpressionReading readingOf(@Nullable Map<Key, Double> series) {
    if (series == null) {
      return ExpressionReading.unknown(Unknown.INPUT_FAILED);
    }
    List<KeyedValue> values = new ArrayList<>();
    for (Key key : KEYS) {
      double value = series.getOrDefault(key, 100.0);
      if (random.nextInt(40) == 0) {
        values.add(KeyedValue.perhaps(key, value, value));
      } else if (series.containsKey(key)) {
        values.add(KeyedValue.of(key, value - anyDoubt(), value + anyDoubt()));
      }
    }
    return ExpressionReading.of(values);
  }

  private double anyValue() {
    return 100 + random.nextInt(64 * 20) / 64.0;
  }

  private double anyDoubt() {
    return random.nextInt(5) == 0 ? random.nextDouble() : 0;
  }
}
