package io.leeway.daemon.input;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.instrument.SeriesTable;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.daemon.input.StatsdLine.Type;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.TimeInterval;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every StatsD name as a metric, with its tags as labels. Counters and histograms are totals of
 * what has arrived, so silence adds nothing to them. A gauge that is silent too long is unknown,
 * and so is its metric. So is a metric that gets a line which makes no sense, because leaving the
 * line out would pass a part for the whole. Any thread may call.
 */
final class StatsdSeries {
  private static final int BYTES_PER_ENTRY = 450;
  private static final int BYTES_PER_TAG = 56;
  private static final double SECONDS_PER_MILLISECOND = 1e-3;

  /**
   * What tells a metric's entries apart.
   *
   * @param spelling a gauge's name, tags and origin as they were sent, so that two gauges which
   *     come out with equal labels do not overwrite each other. Totals can be added, and have none.
   */
  private record Id(Type type, Labels labels, List<?> spelling) {}

  private final Staleness staleness;
  private final SeriesTable<Id, Entry> table =
      new SeriesTable<>(Entry::bytes, entry -> onDropped(entry.metric, entry.id, entry.heard));
  private final AwaitedSenders awaited;
  private final PushRounds rounds;
  private final Set<String> heardGauges = new HashSet<>();
  private final Set<String> forgottenGauges = new HashSet<>();
  private final Set<String> forgottenTotals = new HashSet<>();

  StatsdSeries(Staleness staleness) {
    this.staleness = staleness;
    this.awaited = new AwaitedSenders(staleness);
    this.rounds = new PushRounds(staleness);
  }

  void limitBytes(long most) {
    table.limitBytes(most);
  }

  synchronized void onLine(StatsdLine line, TimeInterval arrival) {
    String metric = PrometheusNames.of(line.name());
    Labels labels = line.labels();
    if (!makesSense(line)) {
      table.refuse(metric, Unknown.MALFORMED);
      return;
    } else if (labels.areTooLong()
        || line.tags().length() + line.origin().length() > StatsdLine.LONGEST_TAGS) {
      table.refuse(metric, Unknown.TOO_MANY_SERIES);
      return;
    }
    List<?> spelling =
        line.type() == Type.GAUGE
            ? List.of(line.name(), line.tagSet().stream().sorted().toList(), line.origin())
            : List.of();
    Id id = new Id(line.type(), labels, spelling);
    Entry entry = table.find(metric, id, 1, () -> new Entry(metric, id, line));
    if (entry == null) {
      onDropped(metric, id, arrival);
    } else {
      if (id.type() == Type.GAUGE) {
        awaited.onKept(metric, id);
        heardGauges.add(metric);
      }
      entry.take(line, arrival);
      table.reweigh(metric, id);
    }
  }

  /** Notes that lines were lost, so that every sender must be heard again. */
  synchronized void onLoss() {
    rounds.restart();
    table.entries().stream()
        .map(entry -> entry.gauge)
        .filter(Objects::nonNull)
        .forEach(StatsdGauge::forget);
  }

  /** Forgets at once the series that are silent, which are then not among the forgotten. */
  synchronized void dropSilent(long nowUs) {
    table.removeIf(entry -> entry.isSilent(nowUs));
  }

  /** Adds the series to a scrape, and returns a sentence about each metric that was refused. */
  synchronized List<String> collect(Scrape.Builder scrape, long nowUs) {
    if (rounds.advanceTo(nowUs)) {
      table.readmit();
    }
    forgottenGauges.clear();
    forgottenTotals.clear();
    table.removeIf(entry -> forgetIfDue(entry, nowUs));
    List<Entry> entries = table.entries();
    if (rounds.isFirst()) {
      entries.stream()
          .flatMap(entry -> entry.names().stream())
          .forEach(name -> scrape.unknown(name, Unknown.NOT_EVALUATED));
      scrape.othersUnknown(Unknown.NOT_EVALUATED);
    } else {
      entries.forEach(entry -> entry.collect(scrape, nowUs));
      sharedNames(entries).forEach(name -> scrape.unknown(name, Unknown.AMBIGUOUS));
    }
    List<String> refusals = table.reportRefused(scrape);
    awaited.report(scrape, nowUs);
    return refusals;
  }

  /**
   * Tells which gauges have been heard, and which metrics lost a series to silence in the last
   * {@link #collect}.
   */
  void tellForgotten(Feed feed) {
    Set<String> gauges;
    Set<String> totals;
    Set<String> heard;
    synchronized (this) {
      heard = Set.copyOf(heardGauges);
      heardGauges.clear();
      gauges = Set.copyOf(forgottenGauges);
      totals = Set.copyOf(forgottenTotals);
    }
    feed.noteSent(heard);
    feed.noteForgotten(gauges, staleness.forgetAfterUs(), Long.MIN_VALUE);
    feed.noteForgottenTotals(totals, staleness.forgetAfterUs());
  }

  private boolean forgetIfDue(Entry entry, long nowUs) {
    boolean isDue = nowUs - entry.heard.latestUs() > staleness.forgetAfterUs();
    if (isDue) {
      (entry.gauge == null ? forgottenTotals : forgottenGauges).addAll(entry.names());
    }
    return isDue;
  }

  /**
   * Returns the names under which different metrics have series. StatsD keeps each type's names
   * apart, so a counter and a timer may have the same, and a timer also takes those of its count
   * and its sum.
   */
  private static Set<String> sharedNames(List<Entry> entries) {
    Map<String, Entry> firsts = new HashMap<>();
    Set<String> shared = new HashSet<>();
    for (Entry entry : entries) {
      for (String name : entry.names()) {
        Entry first = firsts.computeIfAbsent(name, unused -> entry);
        if (first.id.type() != entry.id.type() || !first.metric.equals(entry.metric)) {
          shared.add(name);
        }
      }
    }
    return shared;
  }

  /** Silence adds nothing to a total, so only a gauge is awaited. */
  private void onDropped(String metric, Id id, TimeInterval heard) {
    if (id.type() == Type.GAUGE) {
      awaited.onDropped(metric, id, heard.latestUs());
    }
  }

  /** A counter that is sent a fall is a level, which cannot be had from its changes alone. */
  private static boolean makesSense(StatsdLine line) {
    return switch (line.type()) {
      case GAUGE -> true;
      case UNREADABLE -> false;
      case COUNTER -> line.rise() >= 0 && Double.isFinite(line.rise());
      case TIMER, DISTRIBUTION -> Double.isFinite(line.rise());
    };
  }

  private final class Entry {
    final String metric;
    final Id id;
    final int fixedBytes;
    final @Nullable Histogram histogram;

    final @Nullable StatsdGauge gauge;
    final @Nullable ExactSum total;

    /** When its last line arrived. */
    TimeInterval heard = new TimeInterval(0, 0);

    Entry(String metric, Id id, StatsdLine first) {
      int spellingBytes =
          id.spelling().isEmpty()
              ? 0
              : 2 * (first.name().length() + first.tags().length() + first.origin().length())
                  + BYTES_PER_TAG * first.tagSet().size();
      this.fixedBytes = BYTES_PER_ENTRY + 2 * metric.length() + id.labels().bytes() + spellingBytes;
      this.metric = metric;
      this.id = id;
      boolean distributed = id.type() == Type.TIMER || id.type() == Type.DISTRIBUTION;
      this.histogram = distributed ? new Histogram(metric, id.labels()) : null;
      this.gauge = id.type() == Type.GAUGE ? new StatsdGauge() : null;
      this.total = id.type() == Type.COUNTER ? new ExactSum() : null;
    }

    List<String> names() {
      return histogram == null
          ? List.of(metric)
          : List.of(metric, metric + "_count", metric + "_sum");
    }

    int bytes() {
      return fixedBytes + (histogram == null ? 0 : histogram.bytes());
    }

    void take(StatsdLine line, TimeInterval arrival) {
      if (gauge != null) {
        if (isSilent(arrival.latestUs())) {
          gauge.forget();
        }
        gauge.take(line);
      } else if (histogram != null) {
        double unit = id.type() == Type.TIMER ? SECONDS_PER_MILLISECOND : 1;
        line.numbers().forEach(number -> histogram.observe(unit * number, 1 / line.sampleRate()));
      } else {
        requireNonNull(total).add(line.rise());
      }
      heard = arrival;
    }

    /** A value that is not known is never given as NaN, which {@code max} would pass over. */
    void collect(Scrape.Builder scrape, long nowUs) {
      if (histogram != null) {
        histogram.collect(scrape);
      } else if (gauge != null && isSilent(nowUs)) {
        scrape.unknown(metric, Unknown.INPUT_FAILED);
      } else if (gauge != null && !Double.isNaN(gauge.value())) {
        scrape.addReading(metric, id.labels(), gauge.value());
      } else if (total != null && !Double.isNaN(total.value())) {
        total.addTo(scrape, metric, id.labels());
      } else {
        scrape.unknown(metric, Unknown.MALFORMED);
      }
    }

    private boolean isSilent(long nowUs) {
      return nowUs - heard.earliestUs() > staleness.maxSilenceUs();
    }
  }
}
