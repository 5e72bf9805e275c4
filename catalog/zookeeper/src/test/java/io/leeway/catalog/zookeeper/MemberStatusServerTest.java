package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It runs alone, since a process that another test starts holds every open port for a moment. */
@Isolated
class MemberStatusServerTest {
  @Test
  void itsPortIsFreeOnceItIsClosed() throws IOException {
    InetSocketAddress address = Ports.forMembers(1).get(0);
    for (int i = 0; i < 100; i++) {
      try (MemberStatusServer server = new MemberStatusServer(1, address, null)) {
        server.serve(() -> MemberStatus.EMPTY);
        assertThat(MemberStatusServer.ask(1, address, null)).isPresent();
      }
    }
  }
}
