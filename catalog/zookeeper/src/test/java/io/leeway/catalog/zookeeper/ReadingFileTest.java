package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.HistoryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReadingFileTest {
  private static final HistoryId HISTORY = new HistoryId(1, 0);
  private static final Set<String> MEMBERS = Set.of("m:1");

  @TempDir private Path folder;

  @Test
  void aReadingThatComesJustAfterASaveIsSavedThoughNoneFollows() throws InterruptedException {
    try (ReadingFile file = new ReadingFile(folder)) {
      file.saveLater(readingAt(1), MEMBERS);
      awaitSaved(1);
      file.saveLater(readingAt(2), MEMBERS);
      file.saveLater(readingAt(3), MEMBERS);
      awaitSaved(3);

      assertThat(recalledByNextRun()).isEqualTo(readingAt(3));
    }
  }

  /** These are the bytes that a coordinator of fb4b3ceaa left. Never change them. */
  @Test
  void theFileOfTheFirstReleaseIsRead() throws IOException {
    HistoryId history = new HistoryId(1_799_579_005_857L, 0);
    Files.writeString(
        folder.resolve("catalog-position-1799579005857"),
        "598287723\n1799579005857 0 25 4294967362 1799579027369\n127.0.0.1:17631");

    try (ReadingFile file = new ReadingFile(folder)) {
      assertThat(file.recall(history))
          .isEqualTo(new Reading(history, 25, 4_294_967_362L, 1_799_579_027_369L));
    }
  }

  private void awaitSaved(long index) throws InterruptedException {
    while (recalledByNextRun().index() < index) {
      Thread.sleep(5);
    }
  }

  private Reading recalledByNextRun() {
    try (ReadingFile next = new ReadingFile(folder)) {
      return next.recall(HISTORY);
    }
  }

  private static Reading readingAt(long index) {
    return new Reading(HISTORY, index, index, 1_000);
  }
}
