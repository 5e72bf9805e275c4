package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Three members reach each other through links that fail. Those in a process share their keys. */
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(120)
class MemberLinksTest {
  @TempDir Path dir;
  private final List<InetSocketAddress> own = Ports.forMembers(3);
  private final List<InetSocketAddress> entrances = Ports.forMembers(3);
  private final List<SlowLink> links = new ArrayList<>();
  private final List<CatalogMember> members = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (SlowLink link : links) {
      link.close();
    }
    members.forEach(CatalogMember::close);
  }

  @Test
  void theOthersGoOnWhenTheLeadersHostVanishesUnderLargeWrites() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    Credentials coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    int leader = startAll(member);
    try (Client client = new Client(addressOf(leader % 3 + 1), coordinator)) {
      client.write("before");

      // The leader's pings still arrive for a while, so the follower owes a reply behind the
      // writes.
      linksTo(leader).forEach(SlowLink::deafen);
      for (int i = 0; i < 40; i++) {
        client.log().append(new byte[400_000]);
      }
      SECONDS.sleep(2);
      linksTo(leader).forEach(SlowLink::vanish);
      members.get(leader - 1).close();

      client.write("after");
      assertThat(client.read()).contains("before", "after");
    }
  }

  @Test
  void aMemberCatchesUpHoweverLongTheCopyTakes() throws Exception {
    int leader = startAll(null);
    int slow = leader % 3 + 1;
    members.get(slow - 1).close();
    try (Client writer = new Client(addressOf(leader));
        Client reader = new Client(addressOf(slow))) {
      for (int i = 0; i < 40; i++) {
        writer.write(i + "x".repeat(100_000));
      }
      links.forEach(link -> link.limitTo(500_000));

      members.add(CatalogMember.start(config(slow, null)));

      assertThat(reader.read()).isEqualTo(writer.read());
    }
  }

  /** Returns the leader's id. */
  private int startAll(@Nullable Credentials credentials) throws Exception {
    for (int id = 1; id <= 3; id++) {
      for (int port = 0; port < MemberConfig.PORTS; port++) {
        links.add(
            new SlowLink(
                at(entrances.get(id - 1), port), at(own.get(id - 1), port), Duration.ZERO));
      }
      members.add(CatalogMember.start(config(id, credentials)));
    }
    for (CatalogMember member : members) {
      assertThat(member.awaitCaughtUp()).isTrue();
    }
    for (int id = 1; ; id = id % 3 + 1) {
      MemberConfig config = config(id, credentials);
      if (MemberStatusServer.ask(id, config.statusAddress(id), MemberTls.amongMembers(config))
          .filter(MemberStatus::leads)
          .isPresent()) {
        return id;
      }
      Thread.sleep(20);
    }
  }

  private MemberConfig config(int id, @Nullable Credentials credentials) {
    List<InetSocketAddress> seen = new ArrayList<>(entrances);
    seen.set(id - 1, own.get(id - 1));
    return new MemberConfig(id, seen, dir.resolve("member" + id), true, credentials);
  }

  private List<SlowLink> linksTo(int id) {
    return links.subList((id - 1) * MemberConfig.PORTS, id * MemberConfig.PORTS);
  }

  private String addressOf(int id) {
    return Addresses.format(own.get(id - 1));
  }

  private static InetSocketAddress at(InetSocketAddress first, int offset) {
    return new InetSocketAddress(first.getHostString(), first.getPort() + offset);
  }
}
