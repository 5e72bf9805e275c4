package io.leeway.relay.evidence;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.Sample;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Ticks;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one source said of one instant.
 *
 * @param member as the agent's hello describes it
 * @param fingerprint that of {@code member}
 * @param gauges the names of the report's readings, from the agent's hello
 * @param forecasts one for each gauge
 */
public record SourceReport(
    Report report,
    Member member,
    long fingerprint,
    List<String> gauges,
    List<? extends Forecast> forecasts) {
  /** A guess about a gauge's next values. A wrong one costs reports, and never a right answer. */
  public interface Forecast {
    /** The deviation of a move from one beat to the next, or NaN if it is not known yet. */
    double noise();

    /** Where a gauge that has this value now is likely to be soon. */
    double forecast(double value);
  }

  /** In ticks, rounded outwards, with null for each metric whose value is unknown. */
  @Nullable Sample[] samples(Enrolled enrolled, List<Metric> metrics, IntPredicate filtered) {
    @Nullable Sample[] samples = new Sample[metrics.size()];
    for (int index = 0; index < samples.length; index++) {
      Metric metric = metrics.get(index);
      int gauge = gauges.indexOf(metric.name());
      if (gauge >= 0) {
        Reading reading = report.readings().get(gauge);
        samples[index] =
            sample(enrolled, metric, reading, filtered.test(index), forecasts.get(gauge));
      }
    }
    return samples;
  }

  private @Nullable Sample sample(
      Enrolled enrolled, Metric metric, Reading reading, boolean filtered, Forecast trend) {
    if (!reading.isKnown()) {
      return null;
    }
    Interval value = metric.ticks(reading.lo(), reading.hi());
    Interval filter = value;
    // Filters are cut to the roster's limits, which are known here only while the agent agrees.
    if (fingerprint == enrolled.fingerprint() && !filtered) {
      Interval limits = limits(member.assumedRange(metric), value);
      filter = limits;
    }
    // Extremes are claims that a value was reached, so they alone are rounded inwards.
    long trough = value.lo();
    if (reading.trough() < reading.lo()) {
      trough = Math.min(trough, metric.ticks(reading.trough(), reading.trough()).hi());
    }
    long peak = value.hi();
    if (reading.peak() > reading.hi()) {
      peak = Math.max(peak, metric.ticks(reading.peak(), reading.peak()).lo());
    }
    float noise = (float) (trend.noise() / metric.tick());
    long forecast = Math.round(trend.forecast(reading.lo() / 2 + reading.hi() / 2) / metric.tick());

    Interval extremes =
        trough == value.lo() && peak == value.hi() ? value : new Interval(trough, peak);
    return new Sample(value, filter, Ticks.clamp(forecast), noise, extremes);
  }

  /**
   * What a filter is cut down to. It leaves the source's assumed range, or saturates, only on a
   * side where the value does. So a value that crosses either limit changes its filter, and is
   * passed on.
   */
  private static Interval limits(Interval range, Interval value) {
    return new Interval(
        -limit(-value.lo(), -range.lo(), range.width()),
        limit(value.hi(), range.hi(), range.width()));
  }

  /** Beyond the range it moves in doubling steps, so that a value can roam there too. */
  private static long limit(long value, long endOfRange, long firstStep) {
    if (value <= endOfRange) {
      return endOfRange;
    }
    long step = 2 * Long.highestOneBit(Math.max(value - endOfRange, firstStep));
    return Math.max(value, Math.min(endOfRange + step, Ticks.LIMIT - 1));
  }
}
