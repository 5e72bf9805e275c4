package io.leeway.bench.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leeway.workload.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouterTest {
  @TempDir Path folder;

  @BeforeAll
  static void needsPrivileges() throws IOException, InterruptedException {
    assumeTrue(Files.isWritable(Path.of("/dev/net/tun")), "needs /dev/net/tun");
    assumeTrue(new ProcessBuilder("unshare", "--net", "true").start().waitFor() == 0, "needs root");
  }

  @Test
  void aLinkDelaysAndLosesPacketsEachWay() throws IOException {
    try (Router router = new Router(network(20), folder)) {
      List<Long> roundTripsUs = probe(router, 1_000, 100);

      // 64% return. The limits are six standard deviations from that, and from 80%.
      assertThat(roundTripsUs).hasSizeBetween(550, 725).allMatch(us -> us >= 100_000);
      assertThat(router.report().directions()).allMatch(way -> way.packets().lost() > 0);
    }
  }

  @Test
  void noPacketIsLargerThanTheMtu() throws IOException {
    try (Router router = new Router(network(0), folder)) {
      assertThat(probe(router, 10, 4_000)).hasSize(10);
      assertThat(router.report().directions())
          .extracting(way -> way.packets().largestBytes())
          .containsOnly(1_500L);
    }
  }

  @Test
  void aRegionIsCutOffUntilEveryCutIsHealed() throws IOException {
    try (Router router = new Router(network(0), folder)) {
      router.cut("west");
      router.cut("west");
      router.heal("west");
      assertThat(probe(router, 10, 100)).isEmpty();

      router.heal("west");
      assertThat(probe(router, 10, 100)).hasSize(10);
    }
  }

  private static Network network(double lossPercent) {
    Network.Link link = new Network.Link(List.of("east", "west"), 100, 10, lossPercent);
    return new Network(List.of(link), List.of("east"), List.of("east"), List.of("west"));
  }

  private static List<Long> probe(Router router, int count, int bytes) throws IOException {
    Process echo = startProbe(router.host("west"), "echo");
    try {
      assertThat(echo.inputReader().readLine()).isEqualTo("ready");
      String west = router.host("west").address();
      Process sender = startProbe(router.host("east"), west, "" + count, "" + bytes);
      return sender.inputReader().lines().map(Long::valueOf).toList();
    } finally {
      echo.destroyForcibly().onExit().join();
    }
  }

  private static Process startProbe(Host host, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(host.commandPrefix());
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Probe.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).start();
  }
}
