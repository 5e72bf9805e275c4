package io.leeway.workload.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WordFileTest {
  @TempDir Path folder;

  @Test
  void reachesPastTwoGigabytes() throws IOException {
    long words = 1_200_000_000L;
    WordFile.create(folder.resolve("sparse"), words).set(words - 1, 42);

    assertThat(WordFile.open(folder.resolve("sparse"), words).get(words - 1)).isEqualTo(42);
  }
}
