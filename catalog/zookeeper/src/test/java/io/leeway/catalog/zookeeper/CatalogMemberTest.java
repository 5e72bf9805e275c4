package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.commons.util.ReflectionUtils.tryToReadFieldValue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.FastLeaderElection.Notification;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogMemberTest {
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(2);

  @TempDir Path dir;
  private final List<CatalogMember> members = new ArrayList<>();

  @AfterEach
  void stop() {
    members.forEach(CatalogMember::close);
  }

  /**
   * The third member answers status requests but is cut off from elections, so the others win them.
   */
  @Test
  void backsNoLeaderThatLacksAWriteAndKeepsPromisesThatItHearsOf() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    MemberConfig third = config(3, addresses, true);
    AtomicReference<MemberStatus> claim = new AtomicReference<>(new MemberStatus(0, 0, 0));
    try (MemberStatusServer server = new MemberStatusServer(3, third.statusAddress(3), null);
        Client client = new Client(third.connectString())) {
      server.serve(() -> Objects.requireNonNull(claim.get()));
      start(2, addresses, true);
      client.write("founded");
      stop();

      claim.set(new MemberStatus(ZxidUtils.makeZxid(20, 1), 20, 0));
      start(2, addresses, true);
      assertThat(client.tryConfirm(SEVERAL_ELECTIONS)).isFalse();

      claim.set(new MemberStatus(1, 20, 0));
      assertThat(client.read()).contains("founded");
      assertThat(promisedEpochOf(config(1, addresses, true))).isGreaterThan(20);
    }
  }

  @Test
  void foundsNoCatalogWithoutLeave() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    start(1, addresses, false);
    try (Client client = new Client(Addresses.format(addresses.get(0)))) {
      assertThat(client.tryConfirm(SEVERAL_ELECTIONS)).isFalse();
    }
  }

  @Test
  void restartsAfterACrashBetweenSavingAHistoryAndItsEpoch() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    start(1, addresses, true);
    try (Client client = new Client(Addresses.format(addresses.get(0)))) {
      client.write("kept");
      stop();
      Files.writeString(dir.resolve("member1/version-2/currentEpoch"), "0");
      start(1, addresses, false);
      assertThat(client.read()).contains("kept");
    }
  }

  @Test
  void savesNoSnapshotForAFewWrites() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    start(1, addresses, true);
    try (Client client = new Client(Addresses.format(addresses.get(0)))) {
      client.write("first");
      String[] files = dir.resolve("member1/version-2").toFile().list();

      IntStream.range(0, 20).forEach(entry -> client.write("entry" + entry));

      assertThat(dir.resolve("member1/version-2").toFile().list()).containsOnly(files);
    }
  }

  @Test
  void holdsNoElectionBecauseOfSlowDisks() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    MemberConfig first = config(1, addresses, true);
    start(3, addresses, true);
    try (Client client = new Client(first.connectString())) {
      client.write("before");
      long epoch = promisedEpochOf(first);

      synchronized (lockOnLogOf(members.get(0))) {
        synchronized (lockOnLogOf(members.get(1))) {
          synchronized (lockOnLogOf(members.get(2))) {
            assertThat(client.tryWrite("during", SEVERAL_ELECTIONS)).isFalse();
          }
        }
      }

      assertThat(client.read()).contains("before", "during");
      assertThat(promisedEpochOf(first)).isEqualTo(epoch);
    }
  }

  /**
   * A notification arrives each time that the first member's guard asks the third for its status.
   * The second is given another address for the third, so that its own requests add none.
   */
  @Test
  void keepsNoNotificationFromOneElectionForTheNext() throws IOException {
    List<InetSocketAddress> ports = Ports.forMembers(4);
    MemberConfig first = config(1, ports.subList(0, 3), true);
    MemberConfig second = config(2, List.of(ports.get(0), ports.get(1), ports.get(3)), true);
    MemberStatus empty = new MemberStatus(0, 0, 0);
    Notification late = new Notification();
    AtomicInteger queued = new AtomicInteger();
    try (MemberStatusServer forFirst = new MemberStatusServer(3, first.statusAddress(3), null);
        MemberStatusServer forSecond = new MemberStatusServer(3, second.statusAddress(3), null);
        Client client = new Client(Addresses.format(ports.get(0)))) {
      CatalogMember watched = CatalogMember.start(first);
      members.add(watched);
      forFirst.serve(
          () -> {
            notificationsOf(watched)
                .ifPresent(
                    queue -> {
                      queue.add(late);
                      queued.incrementAndGet();
                    });
            return empty;
          });
      forSecond.serve(() -> empty);
      members.add(CatalogMember.start(second));

      client.write("elected");

      assertThat(queued).hasPositiveValue();
      assertThat(notificationsOf(watched).orElseThrow()).doesNotContain(late);
    }
  }

  /** At first all are far apart. Then the two followers turn out to be next to each other. */
  @Test
  void aLeaderThatIsFarFromAMajorityHandsOverAndLosesNoWrite() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    Set<Integer> near = ConcurrentHashMap.newKeySet();
    for (int id = 1; id <= 3; id++) {
      members.add(CatalogMember.start(config(id, addresses, true), distancesOf(id, near)));
    }
    try (Client client = new Client(config(1, addresses, true).connectString())) {
      client.write("before");
      int far = awaitLeaderAmong(Set.of(1, 2, 3));

      IntStream.rangeClosed(1, 3).filter(id -> id != far).forEach(near::add);

      awaitLeaderAmong(near);
      client.write("after");
      assertThat(client.read()).contains("before", "after");
    }
  }

  private static MemberDistances distancesOf(int id, Set<Integer> near) {
    return new MemberDistances(3) {
      @Override
      synchronized long toQuorumUs() {
        return near.contains(id) ? 1_000 : 300_000;
      }
    };
  }

  private int awaitLeaderAmong(Set<Integer> ids) throws Exception {
    long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
    while (System.nanoTime() < deadlineNs) {
      for (int id : ids) {
        Object peer = tryToReadFieldValue(CatalogMember.class, "peer", members.get(id - 1)).get();
        if (((QuorumPeer) peer).getPeerState() == QuorumPeer.ServerState.LEADING) {
          return id;
        }
      }
      Thread.sleep(20);
    }
    throw new AssertionError("none of " + ids + " came to lead");
  }

  /** Empty until its first election. */
  @SuppressWarnings("unchecked")
  private static Optional<Queue<Notification>> notificationsOf(CatalogMember member) {
    return tryToReadFieldValue(CatalogMember.class, "peer", member)
        .andThen(peer -> tryToReadFieldValue(QuorumPeer.class, "electionAlg", (QuorumPeer) peer))
        .andThen(
            election ->
                tryToReadFieldValue(
                    FastLeaderElection.class, "recvqueue", (FastLeaderElection) election))
        .toOptional()
        .map(queue -> (Queue<Notification>) queue);
  }

  /** ZooKeeper writes and syncs under this lock, so holding it is as good as a stalled disk. */
  private static Object lockOnLogOf(CatalogMember member) throws Exception {
    MemberDisk disk = (MemberDisk) tryToReadFieldValue(CatalogMember.class, "disk", member).get();
    return tryToReadFieldValue(FileTxnSnapLog.class, "txnLog", disk).get();
  }

  private static long promisedEpochOf(MemberConfig member) {
    return MemberStatusServer.ask(member.id(), member.statusAddress(member.id()), null)
        .orElseThrow()
        .promisedEpoch();
  }

  private void start(int count, List<InetSocketAddress> addresses, boolean bootstrap)
      throws IOException {
    for (int id = 1; id <= count; id++) {
      members.add(CatalogMember.start(config(id, addresses, bootstrap)));
    }
  }

  private MemberConfig config(int id, List<InetSocketAddress> addresses, boolean bootstrap) {
    return new MemberConfig(id, addresses, dir.resolve("member" + id), bootstrap);
  }
}
