package io.leeway.bench.role;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.SimulatedFleet;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.role.ClockComparison.Offset;
import io.leeway.network.TrafficMeter;
import io.leeway.network.TrafficMeter.Counter;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Json;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plays a shard of the fleet, and records when each value was handed over, when each server
 * changed, and how much was sent.
 *
 * @param timeReference where the clients' role tells the time, unless it is on this machine
 */
public record FleetRole(
    Workload workload,
    Timeline timeline,
    SimulatedFleet.Options options,
    @Nullable InetSocketAddress timeReference,
    Parts parts) {

  /** The agents outlast the last step, so that the last beat is not spoilt when they stop. */
  private static final long LINGER_US = 1_000_000;

  /** Written last, so a part that has one is complete. */
  record Receipt(long startUs, Shard shard, Offset clockOffset) {
    static final String FILE = "shard.json";
  }

  /** Blocks until the end of the run. */
  public void run() throws IOException, InterruptedException {
    Shard shard = options.shard();
    int steps = workload.outline().steps();
    int[] sources = shard.sources(workload.fleet());
    int[] columnOf = new int[workload.fleet().size()];
    for (int column = 0; column < sources.length; column++) {
      columnOf[sources[column]] = column;
    }
    RecordFolder part = parts.create(Parts.Role.FLEET, shard.name());
    Applied applied = part.createApplied(steps, sources.length);
    try (SimulatedFleet fleet = new SimulatedFleet(workload, timeline, options);
        Background<List<TrafficRow>> traffic = Background.start("traffic", () -> sample(fleet));
        Background<Offset> offset = Background.start("clock comparison", this::clockOffset)) {
      fleet.play(
          steps,
          (step, source, beforeUs, afterUs) ->
              applied.set(step, columnOf[source], beforeUs, afterUs));
      Timeline.sleepUntil(timeline.endUs() + LINGER_US);
      part.agents().write(fleet.runs());
      part.traffic().write(traffic.await());
      Json.write(
          part.path().resolve(Receipt.FILE),
          new Receipt(timeline.startUs(), shard, offset.await()));
    }
  }

  private List<TrafficRow> sample(SimulatedFleet fleet) throws InterruptedException {
    TrafficMeter meter = TrafficMeter.inMemory();
    return TrafficSampler.sample(
        timeline,
        List.of(meter),
        () -> meter.sourcesSent(fleet.sent() - meter.total(Counter.SOURCE_MESSAGES)),
        fleet::bytesSent);
  }

  private Offset clockOffset() throws IOException, InterruptedException {
    if (timeReference == null) {
      return Offset.NONE;
    }
    Timeline.sleepUntil(timeline.startUs());
    return ClockComparison.measure(timeReference, timeline.endUs())
        .orElseThrow(() -> new IOException("nobody told the time at " + timeReference));
  }
}
