package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts the power of every member at once, under writes. */
class PowerLossIT {
  private static final int CUTS = 3;
  private static final int WRITES_BETWEEN_CUTS = 150;

  @TempDir Path dir;
  private final Map<MemberProcess, VolatileDisk> members = new LinkedHashMap<>();

  @AfterEach
  void killAll() throws InterruptedException {
    for (MemberProcess member : members.keySet()) {
      member.kill();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void noAcknowledgedWriteIsLost(int size) throws Exception {
    add(size);
    start(VolatileDisk::environment);
    for (int cut = 0; cut < CUTS; cut++) {
      List<String> acknowledged = cutPowerUnderWrites();

      start(VolatileDisk::environment);

      assertThat(read()).startsWith(acknowledged.toArray(String[]::new));
    }
  }

  @Test
  void aLogThatAMemberHasStartedFromOutlastsALossOfPower() throws Exception {
    add(1);
    start(VolatileDisk::environment);
    try (Client writer = new Client(connectString())) {
      writer.write("never synced");
    }
    killAll();
    Path log = new LocalMembers(dir, 1).logs(1).get(0);
    VolatileDisk disk = members.values().iterator().next();
    disk.undoSyncsOf(log);
    start(VolatileDisk::environment);
    assertThat(read()).contains("never synced");

    killAll();
    disk.losePower();

    assertThat(log).content(ISO_8859_1).contains("never synced");
  }

  @Test
  void withoutSyncsAcknowledgedWritesAreLost() throws Exception {
    add(1);
    start(VolatileDisk::environmentWithoutSyncs);
    List<String> acknowledged = cutPowerUnderWrites();

    start(VolatileDisk::environment);

    assertThat(read()).doesNotContainAnyElementsOf(acknowledged);
  }

  private void add(int size) throws IOException, InterruptedException {
    List<InetSocketAddress> addresses = Ports.forMembers(size);
    for (int id = 1; id <= size; id++) {
      MemberConfig config = new MemberConfig(id, addresses, dir.resolve("member" + id), true);
      members.put(
          new MemberProcess(MemberMain.Kind.GUARDED, config), new VolatileDisk(config.dataDir()));
    }
  }

  private void start(Function<VolatileDisk, Map<String, String>> environment) throws IOException {
    for (Map.Entry<MemberProcess, VolatileDisk> member : members.entrySet()) {
      member.getKey().start(environment.apply(member.getValue()));
    }
  }

  /** Returns the entries that had been acknowledged. */
  private List<String> cutPowerUnderWrites() throws IOException, InterruptedException {
    List<String> acknowledged;
    try (Load load = new Load(connectString())) {
      long deadlineNs = System.nanoTime() + Client.PATIENCE.multipliedBy(2).toNanos();
      while (load.writes() < WRITES_BETWEEN_CUTS) {
        assertThat(System.nanoTime()).as("the load goes on").isLessThan(deadlineNs);
        Thread.sleep(20);
      }
      killAll();
      acknowledged = load.acknowledged();
    }
    for (VolatileDisk disk : members.values()) {
      disk.losePower();
    }
    return acknowledged;
  }

  private List<String> read() {
    try (Client reader = new Client(connectString())) {
      return reader.read();
    }
  }

  private String connectString() {
    return members.keySet().stream().map(MemberProcess::address).collect(Collectors.joining(","));
  }
}
