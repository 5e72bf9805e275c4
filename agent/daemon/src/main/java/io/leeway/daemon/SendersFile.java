package io.leeway.daemon;

import io.leeway.agent.series.KnownSenders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a daemon's senders for its next run. A save that fails leaves a mark beside the file, which
 * is empty, so that a full disk has room for it.
 */
record SendersFile(Path folder) {
  void save(KnownSenders senders, boolean hasStopped) throws IOException {
    LastingFile file = LastingFile.ofSenders(folder);
    if (senders.isEmpty()) {
      Files.deleteIfExists(file.path());
    } else {
      Files.createDirectories(folder);
      try {
        file.save(hasStopped ? senders.save() : senders.saveWhileRunning());
      } catch (IOException e) {
        Files.write(mark(), new byte[0]);
        LastingFile.syncFolderOf(mark());
        throw e;
      }
    }
    Files.deleteIfExists(mark());
  }

  /** A file that is out of date or cannot be read may lack a sender of any metric. */
  void restore(KnownSenders senders) throws IOException {
    boolean isWhole = false;
    try {
      LastingFile.ofSenders(folder).restore(senders::restore);
      isWhole = !Files.exists(mark());
    } finally {
      if (!isWhole) {
        senders.suspectEveryMetric();
      }
    }
  }

  private Path mark() {
    return folder.resolve("senders-unsaved");
  }
}
