package io.leeway.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.network.TrafficMeter.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficMeterTest {
  @TempDir Path dir;

  @Test
  void countsEachHopOnceThoughBothEndsSeeIt() {
    TrafficMeter meter = TrafficMeter.inMemory();
    meter.sourcesSent(2);
    meter.atRelay().received(80, 1);
    meter.atRelay().received(80, 1);
    meter.atRelay().sent(1_401);
    meter.atCoordinator().received(1_401, 7);
    meter.atCoordinator().sent(1_400);
    meter.atRelay().received(1_400, 0);

    assertThat(Arrays.stream(Counter.values()).map(meter::total))
        .containsExactly(2L, 2L, 9L, 1_401L, 5L);
  }

  @Test
  void addsToTheFileOfAnEarlierProcess() throws IOException {
    Path file = dir.resolve("traffic");
    TrafficMeter.inFile(file).sourcesSent(3);
    TrafficMeter.inFile(file).atCoordinator().sent(10);

    long[] totals = new long[Counter.values().length];
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().get(totals);
    assertThat(totals).containsExactly(3, 0, 0, 0, 4);
  }

  @Test
  void leavesAnotherFileAlone() throws IOException {
    Path file = Files.writeString(dir.resolve("notes"), "mine");
    assertThatThrownBy(() -> TrafficMeter.inFile(file)).hasMessageContaining("name a new file");
    assertThat(file).hasContent("mine");
  }
}
