package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostInputTest {
  @TempDir Path proc;
  @TempDir Path sys;
  private String moreRoutes = "";
  private String moreDevices = "";
  private String routedInterface = "bond0";

  @Test
  void countsTrafficOnceThoughItCrossesABondAndItsMember() throws IOException {
    Files.createDirectories(sys.resolve("class/net/eth0/device"));
    Files.createDirectories(sys.resolve("class/net/eth0/upper_bond0"));
    Files.createDirectories(sys.resolve("class/net/eth0/master"));
    InputSample sample = secondSample(List.of());

    assertThat(sample.get("egress_mbps")).isCloseTo(80, within(1e-9));
    assertThat(sample.get("ingress_mbps")).isCloseTo(8, within(1e-9));
    assertThat(sample.get("connections")).isEqualTo(42);
    assertThat(sample.get("cpu_pct")).isEqualTo(25);
  }

  @Test
  void addsUpTheInterfacesNamed() throws IOException {
    assertThat(secondSample(List.of("eth0", "lo")).get("egress_mbps")).isCloseTo(88, within(1e-9));
  }

  @Test
  void aMissingInterfaceMakesTrafficUnknownAndNothingElse() throws IOException {
    InputSample sample = secondSample(List.of("eth0", "eth9"));

    assertThat(sample.get("egress_mbps")).isNaN();
    assertThat(sample.get("cpu_pct")).isEqualTo(25);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsTheRealThing() {
    Reader reader =
        new Reader(
            new HostInput(Path.of("/proc"), Path.of("/sys"), List.of("lo"), Sampling.DEFAULT));
    reader.next();
    InputSample sample = reader.next();

    assertThat(reader.problem()).isEmpty();
    assertThat(sample.get("egress_mbps")).isBetween(0.0, 1e7);
    assertThat(sample.get("connections")).isBetween(0.0, 1e7);
  }

  @Test
  void trafficIsLimitedByTheSpeedsOfAllItsInterfacesOrNotAtAll() throws IOException {
    writeSpeed("eth0", 25_000);
    writeSpeed("eth1", 10_000);
    writeSpeed("virtual0", -1);

    assertThat(limitsOf("eth0", "eth1"))
        .isEqualTo(Map.of("egress_mbps", 35_000.0, "ingress_mbps", 35_000.0));
    assertThat(limitsOf("eth0", "virtual0")).isEmpty();
    assertThat(limitsOf("eth0", "absent0")).isEmpty();
  }

  /** The kernel's table of routes shows only the first of a route's next hops. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed(boolean arePhysical)
      throws IOException {
    writeSpeed("bond0", 10_000);
    writeSpeed("eth0", 10_000);
    if (arePhysical) {
      Files.createDirectories(sys.resolve("class/net/bond0/device"));
      Files.createDirectories(sys.resolve("class/net/eth0/device"));
    }
    assertThat(secondSample(List.of()).get("egress_mbps")).isNaN();
    assertThat(limitsOf()).isEmpty();
    assertThat(secondSample(List.of("bond0", "eth0")).get("egress_mbps"))
        .isCloseTo(160, within(1e-9));
  }

  /** Nothing tells it from a further next hop of the default route. */
  @Test
  void aContainersInterfaceBesideAPhysicalUplinkCallsForTheInterfacesToBeNamed()
      throws IOException {
    Files.createDirectories(sys.resolve("class/net/bond0/device"));
    assertThat(secondSample(List.of()).get("egress_mbps")).isNaN();
    assertThat(secondSample(List.of("bond0")).get("egress_mbps")).isCloseTo(80, within(1e-9));

    Files.writeString(
        Files.createDirectories(sys.resolve("class/net/eth0")).resolve("operstate"), "down");
    assertThat(secondSample(List.of()).get("egress_mbps")).isCloseTo(80, within(1e-9));
  }

  @Test
  void aDefaultRouteOnAnInterfaceAndOnOneAboveItIsNotCountedTwice() throws IOException {
    Files.createDirectories(sys.resolve("class/net/eth0/upper_bond0"));
    moreRoutes = "eth0\t00000000\t010300C0\t0003\t0\t0\t100\t00000000\t0\t0\t0\n";
    assertThat(secondSample(List.of()).get("egress_mbps")).isCloseTo(80, within(1e-9));
  }

  @Test
  void aCardWithRoutesOfItsOwnMayBeAnUplinkBesideTheVlanAboveIt() throws IOException {
    Files.createDirectories(sys.resolve("class/net/eth0/upper_bond0"));
    moreRoutes = "eth0\t000300C0\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0\n";
    assertThat(secondSample(List.of()).get("egress_mbps")).isNaN();
  }

  @Test
  void aVirtualUplinkBesideACardIsNotLeftOut() throws IOException {
    Files.createDirectories(sys.resolve("class/net/bond0/device"));
    moreRoutes = "eth0\t000300C0\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0\n";
    assertThat(secondSample(List.of()).get("egress_mbps")).isNaN();
  }

  @ParameterizedTest
  @ValueSource(strings = {"br0", "br0.7"})
  void whatABridgeForwardsCountsOnItsUplink(String routed) throws IOException {
    Files.createDirectories(sys.resolve("class/net/br0/bridge"));
    stack("br0.7", "br0", "bond0", "eth0");
    stack("br0", "veth1");
    routedInterface = routed;
    moreDevices =
        (" br0:"
            + " 7".repeat(16)
            + "\n br0.7:"
            + " 7".repeat(16)
            + "\n veth1:"
            + " 7".repeat(16)
            + "\n");
    assertThat(secondSample(List.of()).get("egress_mbps")).isCloseTo(80, within(1e-9));

    stack("br0", "eth1");
    assertThat(secondSample(List.of()).get("egress_mbps")).isNaN();
  }

  @Test
  void anUnreachableDefaultRouteIsNoWayOut() throws IOException {
    stack("bond0", "eth0");
    moreRoutes = "*\t00000000\t00000000\t0201\t0\t0\t-16769024\t00000000\t0\t0\t0\n";
    assertThat(secondSample(List.of()).get("egress_mbps")).isCloseTo(80, within(1e-9));
  }

  @Test
  void connectionsAreTheKernelsCountAtEachReading() throws IOException {
    Reader reader = new Reader(new HostInput(proc, sys, List.of("eth0"), Sampling.DEFAULT));
    writeProc(100);
    Files.writeString(proc.resolve("net/tcp"), "   0: 0100007F:0050 0100007F:0001 08\n");
    for (int count : new int[] {1, 42, 2, 500}) {
      Files.writeString(proc.resolve("net/snmp"), "Tcp: CurrEstab\nTcp: " + count + "\n");
      assertThat(reader.next().get("connections")).isEqualTo(count);
    }
  }

  private void stack(String... fromTheTop) throws IOException {
    for (int i = 1; i < fromTheTop.length; i++) {
      Path lower = sys.resolve("class/net/" + fromTheTop[i]);
      Files.createDirectories(lower.resolve("upper_" + fromTheTop[i - 1]));
      Files.createDirectories(lower.resolve("master"));
      Files.createDirectories(lower.resolveSibling(fromTheTop[i - 1] + "/lower_" + fromTheTop[i]));
    }
  }

  private Map<String, Double> limitsOf(String... interfaces) {
    return new HostInput(proc, sys, List.of(interfaces), Sampling.DEFAULT).limits();
  }

  private void writeSpeed(String name, int mbps) throws IOException {
    Path folder = Files.createDirectories(sys.resolve("class/net/" + name));
    Files.writeString(folder.resolve("speed"), mbps + "\n");
  }

  private InputSample secondSample(List<String> interfaces) throws IOException {
    Reader reader = new Reader(new HostInput(proc, sys, interfaces, Sampling.DEFAULT));
    writeProc(100);
    reader.next();
    writeProc(101);
    return reader.next();
  }

  private void writeProc(long second) throws IOException {
    Files.createDirectories(proc.resolve("net"));
    Files.writeString(
        proc.resolve("stat"),
        "cpu  %d 0 %d %d %d 0 0 0 %1$d 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n"
            .formatted(20 * second, 5 * second, 70 * second, 5 * second));
    Files.writeString(
        proc.resolve("net/snmp"),
        "Ip: Forwarding\nIp: 2\nTcp: MaxConn CurrEstab InSegs\nTcp: -1 42 7\n");
    Files.writeString(
        proc.resolve("net/route"),
        """
        Iface\tDestination\tGateway\tFlags\tRefCnt\tUse\tMetric\tMask\tMTU\tWindow\tIRTT
        bond0\t00000000\t010200C0\t0003\t0\t0\t0\t00000000\t0\t0\t0
        eth0\t000200C0\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0
        """
                .replace("bond0", routedInterface)
            + moreRoutes);
    Files.writeString(
        proc.resolve("net/dev"),
        """
        Inter-|   Receive                                                |  Transmit
         face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets
            lo: %1$d 1 0 0 0 0 0 0 %1$d 1 0 0 0 0 0 0
          eth0:%1$d 1 0 0 0 0 0 0 %2$d 1 0 0 0 0 0 0
         bond0: %1$d 1 0 0 0 0 0 0 %2$d 1 0 0 0 0 0 0
        """
                .formatted(1_000_000 * second, 10_000_000 * second)
            + moreDevices);
  }
}
