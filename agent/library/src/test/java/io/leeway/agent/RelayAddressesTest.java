package io.leeway.agent;

import static io.leeway.agent.SourceFixture.OTHER_RELAY;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayAddressesTest {
  private final SourceFixture fixture = new SourceFixture();

  @Test
  void aRelayWhoseNameIsNotFoundKeepsItsLastAddress() {
    InetSocketAddress first = new InetSocketAddress("127.0.0.1", 1);
    InetSocketAddress moved = new InetSocketAddress("127.0.0.3", 1);
    fixture.source.useRelays(List.of(first, new InetSocketAddress("127.0.0.2", 1)));

    fixture.source.useRelays(List.of(RELAY, moved));
    fixture.source.useRelays(List.of(RELAY, OTHER_RELAY));
    fixture.pass(SECOND);

    assertThat(fixture.take()).extracting(SourceFixture.Sent::to).containsOnly(first, moved);
  }
}
