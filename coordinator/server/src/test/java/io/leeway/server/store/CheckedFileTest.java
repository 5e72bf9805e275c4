package io.leeway.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It measures the whole heap")
class CheckedFileTest {
  private static final int FILES = 32;
  private static final int RECORD_BYTES = 2 << 20;

  /** Bug 3942. */
  @Test
  void openFilesKeepNoneOfWhatTheyHaveWritten(@TempDir Path folder) throws IOException {
    List<CheckedFile> files = new ArrayList<>();
    long before = liveBytes();
    for (int number = 0; number < FILES; number++) {
      CheckedFile file = CheckedFile.create(folder.resolve("file" + number));
      files.add(file);
      file.add(new byte[RECORD_BYTES]);
      file.flush();
    }

    long grown = liveBytes() - before;

    for (CheckedFile file : files) {
      file.close();
    }
    assertThat(grown).isLessThan(FILES * RECORD_BYTES / 2);
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
