package io.leeway.simulation.world;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.keeper.StepDisk;
import io.leeway.coordinator.keeper.StepRecord;
import io.leeway.coordinator.thread.Mailbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The disk on which a coordinator keeps steps. It outlasts the process, and can fail. */
public final class SimulatedDisk {
  private static final Conditions LATENCY = Conditions.delayed(100, 20_000);

  /** How a disk behaves. */
  public enum State {
    SOUND,
    /** It takes no more, and can still be read. */
    FULL,
    /** It can be neither written nor read. */
    FAILING
  }

  private final World world;
  private final Map<String, NavigableMap<Long, List<StepRecord>>> sequences = new HashMap<>();
  private State state = State.SOUND;
  private long markUs = StepDisk.NO_MARK;

  SimulatedDisk(World world) {
    this.world = world;
  }

  public void set(State present) {
    state = present;
  }

  /** Erases it, as if the host had been given a new one. */
  public void erase() {
    sequences.clear();
    markUs = StepDisk.NO_MARK;
  }

  /** Makes the records from one time until before another unreadable, and tells nobody. */
  public void damage(long fromUs, long untilUs) {
    sequences.values().forEach(byTime -> byTime.subMap(fromUs, untilUs).clear());
  }

  /** Opens it for one life of the process. What is still queued when that ends is not written. */
  StepDisk open(SimulatedProcess life, Mailbox keeper) {
    Pipe queue = new Pipe(world, () -> LATENCY);
    long firstMarkUs = markUs;
    return new StepDisk() {
      @Override
      public long clusterOf(HistoryId history) {
        return 0;
      }

      @Override
      public void write(List<StepRecord> brief, List<StepRecord> lasting, long mark, long nowUs) {
        queue.send(() -> life.handle(() -> store(List.of(brief, lasting), mark)));
      }

      @Override
      public void read(String id, long fromUs, long untilUs, Consumer<@Nullable Reading> done) {
        queue.send(
            () -> {
              List<StepRecord> found = new ArrayList<>();
              recordsOf(id).subMap(fromUs, untilUs).values().forEach(found::addAll);
              Reading reading =
                  state == State.FAILING ? null : Reading.of(List.of(), found, firstMarkUs);
              keeper.post(() -> done.accept(reading));
            });
      }
    };
  }

  private void store(List<List<StepRecord>> batches, long mark) {
    markUs = state == State.SOUND ? mark : StepDisk.NO_MARK;
    if (state == State.SOUND) {
      batches.stream()
          .flatMap(List::stream)
          .forEach(
              record ->
                  recordsOf(record.sequence())
                      .computeIfAbsent(record.timeUs(), first -> new ArrayList<>(1))
                      .add(record));
    }
  }

  private NavigableMap<Long, List<StepRecord>> recordsOf(String sequence) {
    return sequences.computeIfAbsent(sequence, first -> new TreeMap<>());
  }
}
