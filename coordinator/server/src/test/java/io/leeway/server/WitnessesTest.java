package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.client.LeewayClient;
import io.leeway.link.CatalogPosition;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.RelayHello;
import io.leeway.network.MachineRunner;
import io.leeway.network.TcpLinks;
import io.leeway.network.TrafficMeter;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.Signatures;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays show a catalog's position when nothing else is left to show it (bugs 1601 and 1602). */
class WitnessesTest {
  private static final String PURPOSE = "leeway catalog position";

  @TempDir Path dir;

  @Test
  void aRelayShowsThatTheCatalogAndItsCoordinatorWereRolledBackTogether() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      InetSocketAddress listen = Cluster.freePorts(1);
      CoordinatorHost first = cluster.forgetfulCoordinator(listen);
      cluster.agent("a", cluster.relay("ams", first).address(), 1);
      cluster.client(first).putQuery("before", "sum(load) within 1");
      first.close();
      cluster.catalog.close();
      copy(dir.resolve("present"), dir.resolve("old"));

      CatalogMember member = startMember(cluster, "present");
      CoordinatorHost second = cluster.forgetfulCoordinator(listen);
      cluster.client(second).putQuery("acknowledged", "sum(load) within 2");
      await(() -> cluster.client(second).answer("acknowledged").bounded().isPresent(), yes -> yes);
      assertThat(second.failure()).isNotDone();
      second.close();
      member.close();

      startMember(cluster, "old");

      assertThat(cluster.forgetfulCoordinator(listen).failure())
          .succeedsWithin(Duration.ofSeconds(40))
          .asString()
          .contains("rolled back");
      await(
          cluster.client(cluster.forgetfulCoordinator(listen))::status,
          status -> status.problems().toString().contains("has lost acknowledged writes"));
    }
  }

  /** Bug 5460. Nothing tells the coordinator whether these disks are current. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterEverythingHasRestartedItServesOnlyOnceEachZoneIsHeardOrWaived(boolean waives)
      throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      CoordinatorHost first = cluster.coordinator("c1");
      RelayHost relay = cluster.relay("ams", first);
      cluster.agent("a", relay.address(), 1);
      await(
          () -> new Http(first.httpAddress()).get("/v1/sources").text(),
          text -> text.contains("ams"));
      try (DirectWriter writer = new DirectWriter(cluster)) {
        writer.write(new Command.RecordRelays(Map.of("ams", List.of("r"))), 1);
      }
      first.close();
      relay.close();
      CoordinatorHost second = cluster.coordinator("c1");
      cluster.client(second).putQuery("while the catalog runs", "sum(load) within 1");
      second.close();
      cluster.catalog.close();
      startMember(cluster, "present");

      CoordinatorHost third = cluster.coordinator("c1");

      Http http = new Http(third.httpAddress());
      await(
          () -> http.get("/readyz").text(), text -> text.contains("waits for a relay of zone ams"));
      assertThat(http.get("/v1/queries").status()).isEqualTo(503);
      Path waiver = cluster.stateDir("c1").resolve(WitnessWait.WAIVER_FILE);
      if (waives) {
        Files.createFile(waiver);
      } else {
        cluster.relay("ams", third);
      }
      cluster.client(third).putQuery("after", "sum(load) within 1");
      await(() -> Files.exists(waiver), exists -> !exists);
    }
  }

  /** Bug 6601. The operator may reach this coordinator after another's file has ended the wait. */
  @Test
  void aWaiverThatComesTooLateIsNotKeptForAnotherWait() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      cluster.client(cluster.coordinator("c1")).putQuery("first", "sum(load) within 1");
      Path waiver = cluster.stateDir("c1").resolve(WitnessWait.WAIVER_FILE);

      // The first file may be in time for a removal that is done only once.
      for (int round = 0; round < 2; round++) {
        Files.createFile(waiver);
        await(() -> Files.exists(waiver), exists -> !exists);
      }
    }
  }

  /** Bug 6100. */
  @Test
  void theStateDirKnowsOfAWriteBeforeItsClientDoes() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.putQuery("first", "sum(load) within 1");

      for (int write = 0; write < 20; write++) {
        long before = rememberedIndex(cluster.stateDir("c1"));
        client.putQuery("q" + write, "sum(load) within 1");
        assertThat(rememberedIndex(cluster.stateDir("c1"))).isGreaterThan(before);
      }
    }
  }

  private static long rememberedIndex(Path stateDir) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(stateDir, "catalog-position-*[0-9]")) {
      return Long.parseLong(Files.readAllLines(files.iterator().next()).get(1).split(" ", -1)[2]);
    }
  }

  /** Bug 5461. */
  @Test
  void aPeerThatCannotReachTheCatalogShowsThatItWasRolledBack() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      CoordinatorHost witness = cluster.coordinator("c0");
      cluster.client(witness).putQuery("before", "sum(load) within 1");
      InetSocketAddress listen = Cluster.freePorts(1);
      CoordinatorHost first = cluster.forgetfulCoordinator(listen);
      cluster.client(first).putQuery("also", "sum(load) within 1");
      first.close();
      cluster.catalog.close();
      copy(
          dir.resolve("present/version-2"),
          Files.createDirectory(dir.resolve("old")).resolve("version-2"));
      CatalogMember member = startMember(cluster, "present");
      cluster.client(witness).putQuery("acknowledged", "sum(load) within 2");
      member.close();

      MemberConfig outOfReach =
          new MemberConfig(
              1, List.of(Cluster.freePorts(MemberConfig.PORTS)), dir.resolve("old"), false);
      cluster.own(CatalogMember.start(outOfReach));

      assertThat(cluster.coordinator("c1", outOfReach.connectString()).failure())
          .succeedsWithin(Duration.ofSeconds(40))
          .asString()
          .contains("rolled back");
    }
  }

  /** Bug 5057. */
  @Test
  void aCoordinatorStopsOnceAnotherHasStartedUnderItsId() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("present"))) {
      CoordinatorHost older = cluster.coordinator("c1");
      cluster.client(older).putQuery("before", "sum(load) within 1");

      CoordinatorHost newer = cluster.forgetfulCoordinator(Cluster.ANY_PORT);

      assertThat(older.failure())
          .succeedsWithin(Duration.ofSeconds(40))
          .asString()
          .contains("under the id c1, at " + newer.address());
      cluster.client(newer).putQuery("after", "sum(load) within 1");
    }
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void onlyAPositionThatACoordinatorHasSignedStopsTheCatalog() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      Credentials relay = Credentials.open(cluster.keys.relay(SecureCluster.ZONE), Role.RELAY);
      CatalogPosition real = show(cluster, relay, CatalogPosition.NONE).get(40, TimeUnit.SECONDS);
      String ahead = real.position().replaceFirst("^(\\d+ \\d+) \\d+", "$1 999999");

      for (String wrong :
          new String[] {"", real.signature(), new Signatures(relay, PURPOSE).sign(ahead)}) {
        assertThat(show(cluster, relay, new CatalogPosition(ahead, wrong)))
            .as("a relay that is not believed is sent a true position")
            .succeedsWithin(Duration.ofSeconds(40));
      }
      assertThat(cluster.coordinator.failure()).isNotDone();

      Credentials coordinator = Credentials.open(cluster.keys.coordinator(), Role.COORDINATOR);
      var unused =
          show(
              cluster,
              relay,
              new CatalogPosition(ahead, new Signatures(coordinator, PURPOSE).sign(ahead)));
      assertThat(cluster.coordinator.failure()).succeedsWithin(Duration.ofSeconds(40));
    }
  }

  /** Shows a position as a relay does, and completes with the one that it is then sent. */
  private static CompletableFuture<CatalogPosition> show(
      SecureCluster cluster, Credentials relay, CatalogPosition shown) throws IOException {
    CompletableFuture<CatalogPosition> sent = new CompletableFuture<>();
    MachineRunner runner = cluster.relayLoops.newRunner();
    TcpLinks links =
        new TcpLinks(
            Frame.relayCodec(),
            cluster.relayLoops,
            runner,
            TrafficMeter.inMemory().atRelay(),
            relay);
    cluster.own(() -> runner.stop(links::close));
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, Frame frame) {
            if (frame instanceof CatalogPosition position) {
              sent.complete(position);
            }
          }

          @Override
          public void onClosed(Link link) {}
        };
    runner.call(
        () -> {
          links.start(listener);
          runner.start(() -> Long.MAX_VALUE);
          Link link = links.dial(cluster.coordinator.address());
          link.send(new RelayHello(SecureCluster.ZONE, "witness", 0, 0));
          link.send(shown);
          return link;
        });
    return sent;
  }

  private CatalogMember startMember(Cluster cluster, String folder) throws IOException {
    return cluster.own(
        CatalogMember.start(
            new MemberConfig(1, cluster.catalogConfig.members(), dir.resolve(folder), false)));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
