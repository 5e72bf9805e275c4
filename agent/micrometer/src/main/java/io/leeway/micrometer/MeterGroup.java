package io.leeway.micrometer;

import io.leeway.agent.Rate;
import io.leeway.agent.instrument.ExactSum;
import io.leeway.protocol.time.TimeInterval;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The meters that add up to one metric: those with a name and some tags.
 *
 * @param rate if they count something; otherwise they are gauges
 */
record MeterGroup(String metric, String meterName, Tags tags, @Nullable Rate rate) {
  /** NaN if no meter is selected, or any of them has no value. */
  double sample(MeterRegistry registry, LongSupplier clockUs) {
    if (rate != null) {
      long beganAtUs = clockUs.getAsLong();
      Map<Meter, Double> totals = measure(registry, Statistic.COUNT);
      TimeInterval read = new TimeInterval(beganAtUs, clockUs.getAsLong());
      return rate.update(read, totals, MeterGroup::startsAtZero);
    }
    Map<Meter, Double> values = measure(registry, Statistic.VALUE);
    return values.isEmpty() ? Double.NaN : ExactSum.of(values.values());
  }

  /** Any other meter reads a total that is kept elsewhere, and may be old. */
  private static boolean startsAtZero(Meter meter) {
    return meter instanceof Counter
        || meter instanceof Timer
        || meter instanceof DistributionSummary;
  }

  private Map<Meter, Double> measure(MeterRegistry registry, Statistic statistic) {
    Map<Meter, Double> values = new HashMap<>();
    for (Meter meter : registry.find(meterName).tags(tags).meters()) {
      for (Measurement measurement : meter.measure()) {
        if (measurement.getStatistic() == statistic) {
          values.put(meter, measurement.getValue());
        }
      }
    }
    return values;
  }
}
