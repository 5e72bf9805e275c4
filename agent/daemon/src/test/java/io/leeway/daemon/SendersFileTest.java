package io.leeway.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.daemon.config.ConfigFile;
import io.leeway.daemon.config.DaemonConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The next run learns of a sender, however this one ends (bug 6060). */
class SendersFileTest {
  private final Path folder;
  private final DaemonConfig config;
  private final SeriesProbe first = new SeriesProbe();
  private final Feed feed = first.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));

  SendersFileTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    Path text = folder.resolve("agent.toml");
    Files.writeString(
        text, "id = 'web-1'\nrelays = ['127.0.0.1:7402']\nstate_dir = '" + folder + "'\n[host]\n");
    config = ConfigFile.read(text);
  }

  @Test
  void aNewSenderIsSavedAtOnce() throws InterruptedException {
    try (Checkpointer ignored = new Checkpointer(first.store, () -> config, folder)) {
      awaitFile("pages");
      // The first periodic save has then ended, and the next is 30 s away.
      Thread.sleep(200);
      feed.noteSent(Set.of("backlog"));
      awaitFile("senders");

      SeriesProbe afterCrash = nextRun();
      assertThat(awaits(afterCrash, "backlog")).isTrue();
      assertThat(awaits(afterCrash, "other")).isFalse();
    }
  }

  @Test
  void aCheckpointThatCannotBeWrittenCostsNoSender() throws IOException {
    block("checkpoint");
    pushAndStop();

    assertThat(awaits(nextRun(), "backlog")).isTrue();
    assertThat(awaits(nextRun(), "other")).isFalse();
  }

  @Test
  void afterAFailedSaveEveryMetricIsAwaitedUntilItIsGiven() throws IOException {
    block("senders");
    pushAndStop();

    SeriesProbe next = nextRun();
    Feed page = next.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    page.publish(page.newScrape().add("load", Labels.NONE, 1).build(), next.nowUs);

    assertThat(awaits(next, "backlog")).isTrue();
    assertThat(awaits(next, "load")).isFalse();
  }

  @Test
  void aSaveThatSucceedsLaterEndsTheDoubt() throws IOException {
    block("senders");
    pushAndStop();
    Files.move(folder.resolve("senders.new"), folder.resolve("elsewhere"));
    pushAndStop();

    assertThat(awaits(nextRun(), "backlog")).isTrue();
    assertThat(awaits(nextRun(), "other")).isFalse();
  }

  /** As on a read-only disk, not even the mark of a failed save can be made. */
  @Test
  @ExpectedToFail(
      value = "Bug 6355: a disk that takes nothing looks like one of a run with no senders",
      withExceptions = AssertionError.class)
  void aDiskThatTookNoWriteCostsNoSender() throws IOException {
    block("senders");
    Files.createSymbolicLink(folder.resolve("senders-unsaved"), folder.resolve("no/such/folder"));
    pushAndStop();

    assertThat(awaits(nextRun(), "backlog")).isTrue();
  }

  @Test
  void aDamagedFileMayHaveNamedAnyMetric() throws IOException {
    Files.writeString(folder.resolve("senders"), "");

    assertThat(awaits(nextRun(), "backlog")).isTrue();
  }

  /** Makes every write of a file fail, as on a full disk. */
  private void block(String name) throws IOException {
    Files.createDirectories(folder.resolve(name + ".new").resolve("in-the-way"));
  }

  private void pushAndStop() {
    feed.noteSent(Set.of("backlog"));
    new Checkpointer(first.store, () -> config, folder).close();
  }

  private SeriesProbe nextRun() {
    SeriesProbe next = new SeriesProbe();
    Checkpointer.restore(next.store, config, folder);
    return next;
  }

  private static boolean awaits(SeriesProbe run, String metric) {
    return !run.store.knownSenders().unheardOf(List.of(metric), 0).isNone();
  }

  private void awaitFile(String name) throws InterruptedException {
    for (int left = 1_000; left > 0 && !Files.exists(folder.resolve(name)); left--) {
      Thread.sleep(20);
    }
    assertThat(folder.resolve(name)).exists();
  }
}
