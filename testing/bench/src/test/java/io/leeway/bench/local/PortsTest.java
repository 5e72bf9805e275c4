package io.leeway.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void aPortThatTheUserNamedIsNotChosenForAnotherProcess() throws BindException {
    Ports ports = new Ports(20_000);
    int first = new Ports(20_000).blocks(1, 3).get(0).getPort();

    List<InetSocketAddress> named = ports.exactly(first, 3);

    assertThat(ports.blocks(10, 1)).doesNotContainAnyElementsOf(named);
  }
}
