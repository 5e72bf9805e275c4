package io.leeway.core.relay;

import io.leeway.core.link.Sample;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.relay.Tenant.Incarnation;
import io.leeway.protocol.datagram.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one source said of one instant. */
record Testimony(Incarnation run, List<Reading> readings) {
  /** In ticks, rounded outwards, with null for each metric whose value is unknown. */
  @Nullable Sample[] samples(List<Metric> metrics) {
    @Nullable Sample[] samples = new Sample[metrics.size()];
    for (int index = 0; index < samples.length; index++) {
      Metric metric = metrics.get(index);
      int gauge = run.gauges().indexOf(metric.name());
      if (gauge >= 0) {
        samples[index] = sample(metric, readings.get(gauge), run.trends().get(gauge));
      }
    }
    return samples;
  }

  void informTrends() {
    for (int gauge = 0; gauge < readings.size(); gauge++) {
      Reading reading = readings.get(gauge);
      if (Double.isFinite(reading.lo() + reading.hi())) {
        run.trends().get(gauge).observe((reading.lo() + reading.hi()) / 2);
      }
    }
  }

  private static @Nullable Sample sample(Metric metric, Reading reading, Trend trend) {
    if (!reading.isKnown() || !metric.admits(reading.lo(), reading.hi())) {
      return null;
    }
    Interval value = metric.ticks(reading.lo(), reading.hi());
    Interval filter =
        reading.hasFilter() ? metric.ticks(reading.filterLo(), reading.filterHi()) : value;
    // Extremes are claims that a value was reached, so they alone are rounded inwards.
    long trough = value.lo();
    if (metric.admits(reading.trough(), reading.trough())) {
      trough = Math.min(trough, metric.ticks(reading.trough(), reading.trough()).hi());
    }
    long peak = value.hi();
    if (metric.admits(reading.peak(), reading.peak())) {
      peak = Math.max(peak, metric.ticks(reading.peak(), reading.peak()).lo());
    }
    float noise = (float) (trend.noise() / metric.tick());
    long centre = Math.round(trend.forecast(reading.lo() / 2 + reading.hi() / 2) / metric.tick());
    return new Sample(value, filter, centre, noise, new Interval(trough, peak));
  }
}
