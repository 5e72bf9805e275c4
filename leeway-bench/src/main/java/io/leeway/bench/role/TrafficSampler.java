package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.workload.record.TrafficRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** Reads running totals through a run, at the same instants in every process. */
final class TrafficSampler {
  /** A beat's reports take 50 ms, so coarser samples would smear the busiest second. */
  static final long PERIOD_US = 50_000;

  private TrafficSampler() {}

  /** Blocks until the end of the run. A sample that could not be taken on time is left out. */
  static List<TrafficRow> sample(Timeline timeline, LongFunction<TrafficRow> totalsAt)
      throws InterruptedException {
    List<TrafficRow> rows = new ArrayList<>();
    for (long dueUs = timeline.startUs(); dueUs <= timeline.endUs(); dueUs += PERIOD_US) {
      Timeline.sleepUntil(dueUs);
      if (Timeline.nowUs() < dueUs + PERIOD_US) {
        rows.add(totalsAt.apply(Timeline.nowUs()));
      }
    }
    rows.add(totalsAt.apply(Timeline.nowUs()));
    return rows;
  }
}
