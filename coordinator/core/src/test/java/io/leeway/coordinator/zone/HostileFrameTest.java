package io.leeway.coordinator.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leeway.catalog.state.LoneReplica;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.link.AgentAddresses;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a coordinator keeps or passes on of a relay's frames is limited. */
class HostileFrameTest {
  @Test
  void aZoneCanPassOnOnlySoManySpikes() {
    OwnedZone ownedZone =
        new OwnedZone(
            0,
            ReportTimes.SPREAD_US,
            () -> 1,
            source -> false,
            source -> false,
            new ListedSources(),
            new Decisions("c1", new LoneReplica(Clock.SYSTEM).replica),
            0);

    long atOnce = IntStream.range(0, 20_000).filter(spike -> ownedZone.mayPassOnSpike(0)).count();

    assertThat(atOnce).isEqualTo(2_000);
    assertThat(ownedZone.mayPassOnSpike(1_000_000)).isTrue();
  }

  @Test
  void namesThatWouldBeKeptMustBeShort() {
    String tooLong = "x".repeat(10_000);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AgentAddresses.Listing(tooLong, new InetSocketAddress(1)));
    assertThatIllegalArgumentException().isThrownBy(() -> new RelayHello("z", tooLong, 0, 0));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new RelayHeartbeat.Status(
                    true, "", tooLong, RelayHeartbeat.Hearing.AGENTS, 0, false, 0));
  }
}
