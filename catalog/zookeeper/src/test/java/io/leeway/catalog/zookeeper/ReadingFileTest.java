package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.HistoryId;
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

  private void awaitSaved(long index) throws InterruptedException {
    while (recalledByNextRun().index() < index) {
      Thread.sleep(5);
    }
  }

  private Reading recalledByNextRun() {
    try (ReadingFile next = new ReadingFile(folder)) {
      return next.recall(HISTORY, MEMBERS);
    }
  }

  private static Reading readingAt(long index) {
    return new Reading(HISTORY, index, index, 1_000);
  }
}
