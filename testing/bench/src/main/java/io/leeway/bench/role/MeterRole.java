package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.network.TrafficMeter;
import io.leeway.workload.record.RecordFolder;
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
    TrafficSampler.sample(timeline, meters, () -> {}, () -> 0, part);
  }
}
