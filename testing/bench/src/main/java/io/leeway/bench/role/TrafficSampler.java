package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.network.TrafficMeter;
import io.leeway.network.TrafficMeter.Counter;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** Reads running totals through a run, at the same instants in every process. */
final class TrafficSampler {
  /** A beat's reports take 50 ms, so coarser samples would smear the busiest second. */
  static final long PERIOD_US = 50_000;

  private TrafficSampler() {}

  /**
   * Blocks until the end of the run. A sample that could not be taken on time is left out.
   *
   * @param update brings the meters up to date, if they do not keep themselves so
   */
  static void sample(
      Timeline timeline,
      List<TrafficMeter> meters,
      Runnable update,
      LongSupplier sourceBytes,
      RecordFolder part)
      throws IOException, InterruptedException {
    try (JsonLines.Writer<TrafficRow> rows = part.traffic().writer()) {
      for (long dueUs = timeline.startUs(); dueUs <= timeline.endUs(); dueUs += PERIOD_US) {
        Timeline.sleepUntil(dueUs);
        if (Timeline.nowUs() < dueUs + PERIOD_US) {
          rows.add(totals(meters, update, sourceBytes));
        }
      }
      rows.add(totals(meters, update, sourceBytes));
    }
  }

  private static TrafficRow totals(
      List<TrafficMeter> meters, Runnable update, LongSupplier sourceBytes) {
    update.run();
    return new TrafficRow(
        Timeline.nowUs(),
        sum(meters, Counter.SOURCE_MESSAGES),
        sum(meters, Counter.COORDINATOR_MESSAGES),
        sum(meters, Counter.COORDINATOR_REPORTS),
        sum(meters, Counter.COORDINATOR_BYTES),
        sum(meters, Counter.ALL_MESSAGES),
        sourceBytes.getAsLong());
  }

  private static long sum(List<TrafficMeter> meters, Counter counter) {
    return meters.stream().mapToLong(meter -> meter.total(counter)).sum();
  }
}
