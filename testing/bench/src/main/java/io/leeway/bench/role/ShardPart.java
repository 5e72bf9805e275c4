package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.role.ClockComparison.Offset;
import io.leeway.workload.Life;
import io.leeway.workload.Server;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Json;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads the part that one shard of the fleet wrote. If its machine was lost, nobody knows how far
 * it got after its last note. It may then have kept to the schedule for any time, so each later
 * value may have been handed over, and each later change begun, but none is taken to be confirmed.
 */
final class ShardPart {
  /** This file is written first. */
  static final String HEADING = "shard.json";

  /** This file is written last, so a part that has it is complete. */
  static final String CLOCK = "clock.json";

  record Heading(long startUs, Shard shard) {}

  private record RunId(String id, int run) {}

  private final Workload workload;
  private final Timeline timeline;
  private final RecordFolder part;
  final int[] sources;

  /** The offset is empty if the part is incomplete. */
  final Optional<Offset> clockOffset;

  ShardPart(Workload workload, Timeline timeline, RecordFolder part) throws IOException {
    this.workload = workload;
    this.timeline = timeline;
    this.part = part;
    Heading heading = Json.read(part.path().resolve(HEADING), Heading.class);
    if (heading.startUs() != timeline.startUs()) {
      throw new IOException(part.path() + " has another start time than the clients' part");
    }
    this.sources = heading.shard().sources(workload.fleet());
    Path clock = part.path().resolve(CLOCK);
    this.clockOffset =
        Files.exists(clock) ? Optional.of(Json.read(clock, Offset.class)) : Optional.empty();
  }

  void copyHandoversTo(Applied all) throws IOException {
    int stepsHeld = part.appliedSteps(sources.length);
    Applied own = part.openApplied(stepsHeld, sources.length);
    for (int step = 0; step < workload.outline().steps(); step++) {
      for (int i = 0; i < sources.length; i++) {
        int source = sources[i];
        if (clockOffset.isPresent() || (step < stepsHeld && own.afterUs(step, i) > 0)) {
          all.set(step, source, own.beforeUs(step, i), own.afterUs(step, i));
        } else {
          long beforeUs =
              Math.max(workload.dueUs(step, source), step == 0 ? 0 : all.afterUs(step - 1, source));
          all.set(step, source, beforeUs, beforeUs + workload.outline().stepUs());
        }
      }
    }
  }

  /** Returns a row for each run. Of a run's several rows in the part, the last says most. */
  Collection<AgentRow> runs() throws IOException {
    Map<RunId, AgentRow> runs = new LinkedHashMap<>();
    part.agents().read().forEach(row -> runs.put(new RunId(row.id(), row.run()), row));
    if (clockOffset.isEmpty()) {
      for (int source : sources) {
        for (AgentRow row : scheduledRuns(source)) {
          runs.merge(new RunId(row.id(), row.run()), row, ShardPart::endedAs);
        }
      }
    }
    return runs.values();
  }

  private List<AgentRow> scheduledRuns(int source) {
    if (workload.fleet().changesOf(source).isEmpty()) {
      return List.of();
    }
    AtomicLong nowUs = new AtomicLong();
    Life life =
        new Life(
            workload.fleet(),
            source,
            new UnheardAgent(nowUs, workload.outline().stepUs()),
            nowUs::get);
    for (int step = 0; step < workload.outline().steps(); step++) {
      nowUs.set(timeline.startUs() + workload.dueUs(step, source));
      life.onStep(step);
    }
    return life.rows();
  }

  private static AgentRow endedAs(AgentRow noted, AgentRow scheduled) {
    return noted.stoppedUs() != null
        ? noted
        : new AgentRow(
            noted.id(),
            noted.run(),
            noted.startedUs(),
            noted.heardUs(),
            noted.readyUs(),
            scheduled.goodbyeUs(),
            null,
            scheduled.stoppedUs());
  }

  /** This agent confirms nothing, and takes a whole step to end a run. */
  private record UnheardAgent(AtomicLong nowUs, long stepUs) implements Life.Agent {
    @Override
    public void join() {}

    @Override
    public void relabel(Server relabelled) {
      stop();
    }

    @Override
    public void sayGoodbye() {}

    @Override
    public void stop() {
      nowUs.addAndGet(stepUs);
    }

    @Override
    public boolean isReady() {
      return false;
    }

    @Override
    public boolean isRetired() {
      return false;
    }
  }
}
