package io.leeway.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmMeterTest {
  @TempDir Path folder;

  @Test
  void onlyTheSecondsOfTheSpanCount() throws IOException {
    Path file =
        Files.write(
            folder.resolve("c1.jvm"), List.of("1000 900", "2000 30", "3000 10", "4000 900"));

    assertThat(JvmMeter.allocatedBytes(file, 1_000_000, 3_000_000)).isEqualTo(40);
  }

  @Test
  void threadsAreToldApartByTheirNames() {
    String stat = "7 (%s) S 1 7 7 0 -1 4194368 900 0 3 0 20 5 0 0 20 0";

    assertThat(JvmWork.parse(stat.formatted("C2 CompilerThre"))).isEqualTo(new JvmWork(250_000, 0));
    assertThat(JvmWork.parse(stat.formatted("ZWorker#1"))).isEqualTo(new JvmWork(0, 250_000));
    assertThat(JvmWork.parse(stat.formatted("agents-0"))).isEqualTo(JvmWork.NONE);
  }
}
