package io.leeway.daemon.input;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.instrument.SeriesTable;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.daemon.input.StatsdLine.Type;
import io.leeway.protocol.expression.Unknown;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every StatsD name as a metric, with its tags as labels. Counters and histograms are totals of
 * what has arrived, so silence adds nothing to them. A gauge that is silent too long is unknown,
 * and so is its metric. Any thread may call.
 */
final class StatsdSeries {
  private static final double SECONDS_PER_MILLISECOND = 1e-3;

  private record Id(Type type, Labels labels) {}

  private final Staleness staleness;
  private final SeriesTable<Id, Entry> table = new SeriesTable<>();
  private final PushRounds rounds;

  StatsdSeries(Staleness staleness) {
    this.staleness = staleness;
    this.rounds = new PushRounds(staleness);
  }

  synchronized void onLine(StatsdLine line, long nowUs) {
    String metric = PrometheusNames.of(line.name());
    Id id = new Id(line.type(), line.labels());
    if (id.labels().areTooLong()) {
      table.refuse(metric);
    }
    Entry entry = table.find(metric, id, 1, () -> new Entry(metric, id));
    if (entry != null) {
      entry.take(line, nowUs);
    }
  }

  /** Returns the metrics that are over a limit. */
  synchronized Set<String> collect(Scrape.Builder scrape, long nowUs) {
    if (rounds.advanceTo(nowUs)) {
      table.readmit();
    }
    table.removeIf(entry -> nowUs - entry.heardAtUs > staleness.forgetAfterUs());
    if (rounds.isFirst()) {
      scrape.othersUnknown(Unknown.NOT_EVALUATED);
    } else {
      table.entries().forEach(entry -> entry.collect(scrape, nowUs));
    }
    return table.reportRefused(scrape);
  }

  private final class Entry {
    final String metric;
    final Id id;
    final @Nullable Histogram histogram;
    double value;
    long heardAtUs;

    Entry(String metric, Id id) {
      this.metric = metric;
      this.id = id;
      boolean distributed = id.type() == Type.TIMER || id.type() == Type.DISTRIBUTION;
      this.histogram = distributed ? new Histogram(metric, id.labels()) : null;
      this.value = id.type() == Type.GAUGE ? Double.NaN : 0;
    }

    void take(StatsdLine line, long nowUs) {
      if (id.type() == Type.GAUGE) {
        value = line.appliedTo(isSilent(nowUs) ? Double.NaN : value);
      } else if (histogram != null) {
        observe(line, histogram);
      } else if (line.rise() > 0 && Double.isFinite(line.rise())) {
        value += line.rise();
      }
      heardAtUs = nowUs;
    }

    void collect(Scrape.Builder scrape, long nowUs) {
      if (histogram != null) {
        histogram.collect(scrape);
      } else if (id.type() == Type.GAUGE && isSilent(nowUs)) {
        scrape.unknown(metric, Unknown.INPUT_FAILED);
      } else {
        scrape.add(metric, id.labels(), value);
      }
    }

    private void observe(StatsdLine line, Histogram into) {
      double unit = id.type() == Type.TIMER ? SECONDS_PER_MILLISECOND : 1;
      if (!Double.isNaN(line.sampleRate())) {
        line.values()
            .forEach(it -> into.observe(unit * StatsdLine.number(it), 1 / line.sampleRate()));
      }
    }

    private boolean isSilent(long nowUs) {
      return nowUs - heardAtUs > staleness.maxSilenceUs();
    }
  }
}
