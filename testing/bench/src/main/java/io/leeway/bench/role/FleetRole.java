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
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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

  private static final long NOTE_EVERY_US = 2_000_000;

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
    Json.write(
        part.path().resolve(ShardPart.HEADING), new ShardPart.Heading(timeline.startUs(), shard));
    CountDownLatch over = new CountDownLatch(1);
    try (SimulatedFleet fleet = new SimulatedFleet(workload, timeline, options);
        Background<?> traffic = Background.run("traffic", () -> sample(fleet, part));
        Background<?> runs = Background.run("runs", () -> noteRuns(fleet, part, over));
        Background<Offset> offset = Background.start("clock comparison", this::clockOffset)) {
      fleet.play(
          steps,
          (step, source, beforeUs, afterUs) ->
              applied.set(step, columnOf[source], beforeUs, afterUs));
      Timeline.sleepUntil(timeline.endUs() + LINGER_US);
      over.countDown();
      runs.await();
      traffic.await();
      Json.write(part.path().resolve(ShardPart.CLOCK), offset.await());
    }
  }

  /** Adds a row whenever a run has more to say, so that the loss of this machine loses little. */
  private static void noteRuns(SimulatedFleet fleet, RecordFolder part, CountDownLatch over)
      throws IOException, InterruptedException {
    Set<AgentRow> noted = new HashSet<>();
    try (JsonLines.Writer<AgentRow> rows = part.agents().writer()) {
      for (boolean isLast = false; !isLast; ) {
        isLast = over.await(NOTE_EVERY_US, TimeUnit.MICROSECONDS);
        fleet.runs().stream().filter(noted::add).forEach(rows::add);
        rows.flush();
      }
    }
  }

  private void sample(SimulatedFleet fleet, RecordFolder part)
      throws IOException, InterruptedException {
    TrafficMeter meter = TrafficMeter.inMemory();
    TrafficSampler.sample(
        timeline,
        List.of(meter),
        () -> meter.sourcesSent(fleet.sent() - meter.total(Counter.SOURCE_MESSAGES)),
        fleet::bytesSent,
        part);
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
