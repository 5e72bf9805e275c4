package io.leeway.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a daemon's windows in its {@code state_dir}. Windows can always fill again, so no trouble
 * with that folder stops the daemon.
 */
final class Checkpointer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** The inputs' notes are saved this often, and the windows only at a clean stop. */
  private static final long PERIOD_S = 30;

  private static final long PATIENCE_S = 5;

  private final SeriesStore store;
  private final Supplier<DaemonConfig> config;
  private final Path usersState;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Checkpointer::newThread);
  private final AtomicBoolean hasNewSenders = new AtomicBoolean();
  private boolean isFailing;
  private boolean areSendersFailing;

  /** Starts saving a store, to the folder that the config of the moment names. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure to save is logged.
  Checkpointer(SeriesStore store, Supplier<DaemonConfig> config, Path usersState) {
    this.usersState = usersState;
    this.store = store;
    this.config = config;
    thread.scheduleWithFixedDelay(() -> save(false), 0, PERIOD_S, TimeUnit.SECONDS);
    store.knownSenders().onNews(this::saveSendersSoon);
  }

  /** Gives a new store what the last run saved, if that can be believed. */
  static void restore(SeriesStore store, DaemonConfig config, Path usersState) {
    restore(bootTimesOf(config, usersState), store.bootTimes()::restore, "boots");
    config
        .stateDir()
        .ifPresent(
            folder -> {
              try {
                new SendersFile(folder).restore(store.knownSenders());
              } catch (IOException | RuntimeException e) {
                LOG.warn(
                    "Earlier senders are unknown, by the file in {}: {}", folder, e.getMessage());
              }
              restore(LastingFile.ofPages(folder), store.lastingNotes()::restore, "pages");
              // Every build that records its senders also writes this file, even if it is empty.
              if (!Files.exists(LastingFile.ofPages(folder).path())) {
                store.noteUnrecordedSenders();
              }
            });
    CheckpointFile file = fileOf(config);
    if (file != null && Files.isRegularFile(file.path())) {
      try {
        if (file.restore(store)) {
          LOG.info("Windows go on from {}", file.path());
        } else {
          LOG.warn("Windows start again, since the last run did not stop cleanly");
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Windows start again, without {}: {}", file.path(), e.getMessage());
      }
    }
  }

  private static void restore(LastingFile file, Consumer<byte[]> reader, String what) {
    try {
      file.restore(reader);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Earlier {} are unknown, without {}: {}", what, file.path(), e.getMessage());
    }
  }

  /** Saves for the last time. Every input must have stopped. */
  @Override
  public void close() {
    if (thread.isShutdown()) {
      return;
    }
    store.knownSenders().onNews(() -> {});
    thread.execute(() -> save(true));
    thread.shutdown();
    try {
      thread.awaitTermination(PATIENCE_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A sender may raise a page at the next beat, and its host may crash just after that. */
  private void saveSendersSoon() {
    if (!hasNewSenders.getAndSet(true)) {
      thread.execute(() -> saveSenders(false));
    }
  }

  private void saveSenders(boolean hasStopped) {
    hasNewSenders.set(false);
    try {
      Optional<Path> folder = config.get().stateDir();
      if (folder.isPresent()) {
        new SendersFile(folder.get()).save(store.knownSenders(), hasStopped);
      }
      areSendersFailing = false;
    } catch (IOException | RuntimeException e) {
      if (!areSendersFailing) {
        LOG.warn("The senders cannot be saved in state_dir: {}", e.toString());
      }
      areSendersFailing = true;
    }
  }

  private void save(boolean hasStopped) {
    saveSenders(hasStopped);
    DaemonConfig present = config.get();
    CheckpointFile file = fileOf(present);
    try {
      if (file != null && hasStopped) {
        file.save(store);
      } else if (file != null) {
        file.saveNotes(store);
      }
      if (!store.bootTimes().isEmpty()) {
        LastingFile boots = bootTimesOf(present, usersState);
        Files.createDirectories(boots.path().getParent());
        boots.save(store.bootTimes().save());
      }
      if (present.stateDir().isPresent()) {
        LastingFile.ofPages(present.stateDir().get()).save(store.lastingNotes().save());
      }
      isFailing = false;
    } catch (IOException | RuntimeException e) {
      if (!isFailing) {
        LOG.warn(
            "Windows will not outlast a restart, until state_dir names a folder that can be written: {}",
            e.toString());
      }
      isFailing = true;
    }
  }

  /** A rule about reboots cannot fire without this file, so it is kept even with no state_dir. */
  private static LastingFile bootTimesOf(DaemonConfig config, Path usersState) {
    Path own = usersState.resolve("agent-" + URLEncoder.encode(config.source().id(), UTF_8));
    return LastingFile.ofBootTimes(config.stateDir().orElse(own));
  }

  private static @Nullable CheckpointFile fileOf(DaemonConfig config) {
    return config
        .stateDir()
        .map(
            it ->
                new CheckpointFile(
                    it.resolve("checkpoint"), config.source().id(), bootId(), Clock.SYSTEM))
        .orElse(null);
  }

  /** Where the system names no boot, the clocks' disagreement shows a new one. */
  private static String bootId() {
    try {
      return String.join("", Files.readAllLines(BOOT_ID));
    } catch (IOException e) {
      return "";
    }
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "checkpoints");
    thread.setDaemon(true);
    return thread;
  }
}
