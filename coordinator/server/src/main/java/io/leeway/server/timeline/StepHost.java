package io.leeway.server.timeline;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.keeper.MemoryDisk;
import io.leeway.coordinator.keeper.Steps;
import io.leeway.protocol.time.Clock;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The thread and the disk that a coordinator's keeper of steps is lent. */
public final class StepHost implements AutoCloseable {
  private final ExecutorService keeper = Timeline.pool(1, "keeper");
  private final @Nullable StepFiles files;

  StepHost(
      @Nullable Path folder, ToLongFunction<HistoryId> clusters, Troubles troubles, Clock clock) {
    files = folder == null ? null : new StepFiles(folder, keeper, clusters, troubles, clock);
  }

  public Steps.Host forKeeper() {
    return new Steps.Host(keeper::execute, files == null ? new MemoryDisk() : files);
  }

  /** Returns null if it has no folder. */
  public @Nullable StepBackup backup() {
    return files;
  }

  public long bytes() {
    return files == null ? 0 : files.bytes();
  }

  @Override
  public void close() {
    keeper.shutdownNow();
    if (files != null) {
      files.close();
    }
  }
}
