package io.leeway.coordinator.keeper;

import io.leeway.catalog.state.HistoryId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for the disk of a coordinator that has none. It drops the oldest when it is full. */
public final class MemoryDisk implements StepDisk {
  private static final long MOST_BYTES = 64 << 20;
  private static final int BYTES_PER_RECORD = 200;

  private final Map<String, NavigableMap<Long, List<StepRecord>>> sequences = new HashMap<>();
  private final Deque<StepRecord> oldestFirst = new ArrayDeque<>();
  private long bytes;

  @Override
  public long clusterOf(HistoryId history) {
    return history.foundedAtMs();
  }

  @Override
  public void write(List<StepRecord> brief, List<StepRecord> lasting, long markUs, long nowUs) {
    brief.forEach(this::add);
    lasting.forEach(this::add);
    while (bytes > MOST_BYTES) {
      StepRecord oldest = oldestFirst.remove();
      bytes -= BYTES_PER_RECORD + oldest.body().length;
      sequences.computeIfPresent(
          oldest.sequence(),
          (id, byTime) -> {
            byTime.remove(oldest.timeUs());
            return byTime.isEmpty() ? null : byTime;
          });
    }
  }

  @Override
  public void read(String sequence, long fromUs, long untilUs, Consumer<@Nullable Reading> done) {
    List<StepRecord> found = new ArrayList<>();
    sequences
        .getOrDefault(sequence, new TreeMap<>())
        .subMap(fromUs, untilUs)
        .values()
        .forEach(found::addAll);
    done.accept(Reading.of(List.of(), found, NO_MARK));
  }

  private void add(StepRecord record) {
    sequences
        .computeIfAbsent(record.sequence(), first -> new TreeMap<>())
        .computeIfAbsent(record.timeUs(), first -> new ArrayList<>(1))
        .add(record);
    oldestFirst.add(record);
    bytes += BYTES_PER_RECORD + record.body().length;
  }
}
