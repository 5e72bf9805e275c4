package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.server.TrafficMeter;
import io.leeway.server.TrafficMeter.Counter;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Records the traffic files of one machine's coordinators and relays. It stands outside them, since
 * they may be killed or paused.
 */
public record MeterRole(Timeline timeline, List<Path> trafficFiles, Parts parts, String name) {

  /** Blocks until the end of the run. */
  public void run() throws IOException, InterruptedException {
    List<TrafficMeter> meters = new ArrayList<>();
    for (Path file : trafficFiles) {
      meters.add(TrafficMeter.inFile(file));
    }
    RecordFolder part = parts.create(Parts.Role.METER, name);
    part.traffic().write(TrafficSampler.sample(timeline, atUs -> totals(meters, atUs)));
  }

  private static TrafficRow totals(List<TrafficMeter> meters, long atUs) {
    return new TrafficRow(
        atUs,
        sum(meters, Counter.SOURCE_MESSAGES),
        sum(meters, Counter.COORDINATOR_MESSAGES),
        sum(meters, Counter.COORDINATOR_REPORTS),
        sum(meters, Counter.COORDINATOR_BYTES),
        sum(meters, Counter.ALL_MESSAGES));
  }

  private static long sum(List<TrafficMeter> meters, Counter counter) {
    return meters.stream().mapToLong(meter -> meter.total(counter)).sum();
  }
}
