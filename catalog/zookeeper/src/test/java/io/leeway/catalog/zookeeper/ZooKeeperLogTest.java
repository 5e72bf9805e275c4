package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ZooKeeperLogTest {
  @TempDir Path dir;
  private final List<CatalogMember> members = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private String connectString = "";

  @AfterEach
  void stop() {
    clients.forEach(Client::close);
    members.forEach(CatalogMember::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void concurrentWritersSeeOneLogWithoutGaps(int size) throws IOException {
    startMembers(Ports.forMembers(size), "data");
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      Client client = newClient();
      writers.add(
          CompletableFuture.runAsync(
              () -> write(client, name, 40), task -> new Thread(task).start()));
    }
    writers.forEach(CompletableFuture::join);

    List<String> log = clients.get(0).read();
    assertThat(log.stream().distinct()).hasSize(120);
    for (Client client : clients) {
      assertThat(client.read()).startsWith(log.toArray(String[]::new));
    }
  }

  @Test
  void aConfirmedViewHoldsEveryAcknowledgedWrite() throws IOException {
    startMembers(Ports.forMembers(3), "data");
    Client writer = newClient();
    write(writer, "backlog", 150);
    Client reader = newClient();
    for (int i = 0; i < 50; i++) {
      String[] acknowledged = writer.delivered().toArray(String[]::new);
      assertThat(reader.read()).startsWith(acknowledged);
      writer.write("w" + i);
    }
  }

  /** Every coordinator watches that node at every member, so each write would be told to all. */
  @Test
  void aConfirmationDoesNotWriteToTheLogsNode() throws Exception {
    startMembers(Ports.forMembers(1), "data");
    newClient().read();

    try (ZooKeeper zooKeeper = new ZooKeeper(connectString, 30_000, event -> {})) {
      assertThat(zooKeeper.exists(Nodes.LOG, false).getVersion()).isZero();
    }
  }

  @Test
  void aDistantWriterDoesNotSendEachEntryThroughEveryMember() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    startMembers(addresses, "data");
    newClient().read();
    Duration roundTrip = Duration.ofMillis(240);
    try (SlowLink a = new SlowLink(addresses.get(0), roundTrip);
        SlowLink b = new SlowLink(addresses.get(1), roundTrip);
        SlowLink c = new SlowLink(addresses.get(2), roundTrip);
        Client distant = new Client(String.join(",", a.address(), b.address(), c.address()))) {
      distant.read();
      for (int i = 0; i < 5; i++) {
        assertThat(distant.tryWrite("w" + i, Client.PATIENCE)).isTrue();
      }

      assertThat(distant.read()).hasSizeLessThan(10);
    }
  }

  /** A packet that is lost on one of the connections then holds up no confirmation. */
  @Test
  void aDistantReaderAsksForANewEntryOverEveryConnection() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "data");
    Client writer = newClient();
    writer.read();
    Duration roundTrip = Duration.ofMillis(300);
    try (SlowLink a = new SlowLink(addresses.get(0), roundTrip);
        SlowLink b = new SlowLink(addresses.get(0), roundTrip);
        Client distant = new Client(a.address() + "," + b.address())) {
      distant.awaitSessions(2);
      distant.read();
      distant.read();

      // A stall of this machine can keep one entry from being announced on both in time.
      String entry = "x".repeat(20_000);
      long overBoth = 0;
      for (int round = 0; round < 5; round++) {
        long[] before = {a.bytesCarried(), b.bytesCarried()};
        writer.write(entry + round);
        distant.read();
        long least = Math.min(a.bytesCarried() - before[0], b.bytesCarried() - before[1]);
        overBoth += least > entry.length() ? 1 : 0;
      }

      assertThat(overBoth).isPositive();
    }
  }

  /** A log may have five times as many entries, and all is to be bounded again within 18 s. */
  @Test
  void aDistantReaderCatchesUpInTime() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "data");
    write(newClient(), "w", 1_000);
    try (SlowLink link = new SlowLink(addresses.get(0), Duration.ofMillis(300));
        Client distant = new Client(link.address())) {
      distant.awaitSessions(1);

      assertThat(distant.tryConfirm(Duration.ofSeconds(3))).as("it has caught up").isTrue();
    }
  }

  /** A large fleet's catalog has over six times as many bytes, and 18 s in which to be read. */
  @Test
  @ExpectedToFail("Bug 601: a coordinator reads the whole catalog through one TCP connection")
  void aReaderCatchesUpInTimeOverALossyLink() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "data");
    byte[] noise = new byte[300_000];
    new Random(1).nextBytes(noise);
    newClient().write(Base64.getEncoder().encodeToString(noise));
    try (SlowLink link = new SlowLink(addresses.get(0), Duration.ofMillis(300))) {
      link.limitTo(60_000);
      try (Client distant = new Client(link.address())) {
        distant.awaitSessions(1);

        assertThat(distant.tryConfirm(Duration.ofSeconds(3))).as("it has caught up").isTrue();
      }
    }
  }

  @Test
  void aSnapshotCrossesLossyLinksThroughSeveralMembersAtOnce() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    startMembers(addresses, "data");
    Client writer = newClient();
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      byte[] noise = new byte[12_000];
      random.nextBytes(noise);
      writer.write(Base64.getEncoder().encodeToString(noise));
    }
    write(writer, "w", 2 * Snapshots.SPARE_ENTRIES);
    writer.compact();
    awaitOneSnapshotAndAShortLog();
    Duration roundTrip = Duration.ofMillis(300);

    try (SlowLink a = new SlowLink(addresses.get(0), roundTrip);
        SlowLink b = new SlowLink(addresses.get(1), roundTrip);
        SlowLink c = new SlowLink(addresses.get(2), roundTrip)) {
      List<SlowLink> links = List.of(a, b, c);
      links.forEach(link -> link.limitTo(60_000));
      try (Client distant = new Client(String.join(",", a.address(), b.address(), c.address()))) {
        assertThat(distant.read()).containsAll(writer.delivered());
      }

      assertThat(links).map(SlowLink::bytesCarried).allMatch(bytes -> bytes < 1_000_000);
    }
  }

  @Test
  void aLargeSnapshotStandsInForDroppedEntries() throws Exception {
    startMembers(Ports.forMembers(1), "data");
    Client writer = newClient();
    writer.write("first");
    Client laggard = newClient();
    laggard.read();
    Semaphore wake = new Semaphore(0);
    laggard.occupy(wake::acquireUninterruptibly);
    Random random = new Random(1);
    for (int i = 0; i < 6; i++) {
      byte[] noise = new byte[300_000];
      random.nextBytes(noise);
      writer.write(Base64.getEncoder().encodeToString(noise));
    }
    writer.compact();
    write(writer, "w", 2 * Snapshots.SPARE_ENTRIES);
    writer.compact();
    awaitOneSnapshotAndAShortLog();
    writer.write("last");
    String[] acknowledged = writer.delivered().toArray(String[]::new);
    wake.release();

    for (Client reader : List.of(laggard, newClient())) {
      assertThat(reader.read()).startsWith(acknowledged);
      assertThat(reader.snapshots()).isEqualTo(1);
    }
  }

  @Test
  void readersStartWhileWritersRaceToCompact() throws IOException {
    startMembers(Ports.forMembers(3), "data");
    List<Client> writers = List.of(newClient(), newClient());
    write(writers.get(0), "backlog", Snapshots.SPARE_ENTRIES);
    for (int round = 0; round < 8; round++) {
      write(writers.get(round % 2), round + "-", 20);
      List<String> acknowledged = writers.get(round % 2).delivered();
      writers.forEach(Client::compact);
      try (Client reader = new Client(connectString)) {
        assertThat(reader.read()).startsWith(acknowledged.toArray(String[]::new));
      }
    }
  }

  @Test
  void anErasedCatalogConfirmsNothingToThoseWhoReadTheOldOne() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "old");
    Client veteran = newClient();
    veteran.write("old");
    members.remove(0).close();
    startMembers(addresses, "new");
    write(newClient(), "new", 5);

    assertThat(veteran.tryConfirm(Duration.ofSeconds(1))).isFalse();
    assertThat(veteran.delivered()).containsOnly("old");
  }

  @Test
  void oneMemberWithAnotherHistoryIsShunned() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    startMembers(addresses, "data");
    Client veteran = newClient();
    veteran.write("before");
    for (InetSocketAddress member : addresses) {
      try (Client ofOne = new Client(Addresses.format(member))) {
        ofOne.read();
      }
    }
    members.remove(2).close();

    startMembers(addresses.subList(2, 3), "other");
    write(newClient(), "other", 5);
    // No event tells that the veteran has looked at that member, which it does twice a second.
    Thread.sleep(1_000);

    veteran.write("after");
    assertThat(veteran.read()).containsOnly("before", "after");
  }

  /** The package's default is a catalog of one, which a host may run where a member should be. */
  @Test
  void aNewcomerWritesNothingToALoneCatalogAtOneMembersAddress() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    startMembers(addresses, "data");
    try (Client writer = new Client(connectString)) {
      writer.write("before");
    }
    String all = connectString;
    members.forEach(CatalogMember::close);
    startMembers(addresses.subList(2, 3), "other");
    newClient().read();

    try (Client newcomer = new Client(all)) {
      assertThat(newcomer.tryWrite("astray", Duration.ofSeconds(1))).isFalse();

      members.get(3).close();
      startMembers(addresses, "data");
      assertThat(newcomer.read()).contains("before");
    }
  }

  @Test
  void aNewcomerWritesNothingToAnotherEnsembleThatHasOneMembersAddress() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(5);
    startMembers(addresses.subList(0, 3), "data");
    try (Client writer = new Client(connectString)) {
      writer.write("before");
    }
    String ours = connectString;
    members.forEach(CatalogMember::close);
    startMembers(addresses.subList(2, 5), "other");
    try (Client theirs = new Client(Addresses.format(addresses.get(2)))) {
      theirs.write("theirs");
    }

    try (Client newcomer = new Client(ours)) {
      assertThat(newcomer.tryWrite("astray", Duration.ofSeconds(1))).isFalse();

      members.forEach(CatalogMember::close);
      startMembers(addresses.subList(0, 3), "data");
      assertThat(newcomer.read()).contains("before").doesNotContain("theirs");
    }
  }

  @Test
  void oneMemberIsBelievedAloneIfItsEnsembleIsTheOneThatWasGiven() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    startMembers(addresses, "data");

    for (InetSocketAddress address : addresses) {
      String member = Addresses.format(address);
      try (Client client = new Client(member);
          ZooKeeper session = new ZooKeeper(member, 30_000, event -> {})) {
        client.read();
        HistoryCheck check = new HistoryCheck(addresses, new ReadingFile(null));
        assertThat(check.lastIndexIfUnchanged(member, session, event -> {})).isPresent();
      }
    }
  }

  @Test
  void aMajorityIsBelievedThoughItsMembersKnowEachOtherByOtherAddresses() throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(4);
    startMembers(addresses.subList(0, 3), "data");
    newClient().write("before");
    MemberConfig given = new MemberConfig(1, addresses.subList(1, 4), dir, false);

    try (Client newcomer = new Client(given.connectString())) {
      assertThat(newcomer.read()).contains("before");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aRolledBackCatalogConfirmsNothingToThoseWhoReadTheLostWrites(int laterWrites)
      throws Exception {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "data");
    Client veteran = newClient();
    veteran.write("kept");
    assertThat(
            new ProcessBuilder("cp", "-R", "data1", "backup1")
                .directory(dir.toFile())
                .start()
                .waitFor())
        .isZero();
    write(veteran, "lost", 3);
    members.remove(0).close();

    // The other history grows out of the veteran's sight.
    startMembers(Ports.forMembers(1), "backup");
    write(newClient(), "other", laterWrites);
    members.remove(0).close();
    startMembers(addresses, "backup");

    assertThat(veteran.log().abandoned()).succeedsWithin(Client.PATIENCE);
    assertThat(newClient().tryConfirm(Duration.ofSeconds(1))).isFalse();
    assertThat(veteran.tryConfirm(Duration.ofSeconds(1))).isFalse();
    assertThat(veteran.delivered()).noneMatch(entry -> entry.startsWith("other"));
  }

  @Test
  void fewerEntriesAreKeptBehindASnapshotIfTheyAreLarge() throws Exception {
    startMembers(Ports.forMembers(1), "data");
    Client writer = newClient();
    write(writer, "x".repeat(400_000), 20);

    writer.compact();

    awaitOneSnapshotAndAtMost(10);
  }

  @Test
  void aReaderOnASlowLinkFetchesALongLogOnce() throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(1);
    startMembers(addresses, "data");
    Client writer = newClient();
    int entryBytes = 50_000;
    for (int i = 0; i < 60; i++) {
      writer.write(i + "x".repeat(entryBytes));
    }
    try (SlowLink link = new SlowLink(addresses.get(0), Duration.ZERO)) {
      link.limitTo(400_000);
      try (Client distant = new Client(link.address())) {
        assertThat(distant.read()).isEqualTo(writer.read());
        assertThat(link.bytesCarried()).isLessThan(writer.lastIndex() * (entryBytes + 5_000L));
      }
    }
  }

  private void startMembers(List<InetSocketAddress> addresses, String folder) throws IOException {
    for (int id = 1; id <= addresses.size(); id++) {
      MemberConfig config = new MemberConfig(id, addresses, dir.resolve(folder + id), true);
      connectString = config.connectString();
      members.add(CatalogMember.start(config));
    }
  }

  private Client newClient() {
    Client client = new Client(connectString);
    clients.add(client);
    return client;
  }

  private static void write(Client client, String prefix, int count) {
    IntStream.range(0, count).forEach(i -> client.write(prefix + i));
  }

  private void awaitOneSnapshotAndAShortLog() throws Exception {
    awaitOneSnapshotAndAtMost(Snapshots.SPARE_ENTRIES + 10);
  }

  private void awaitOneSnapshotAndAtMost(int entries) throws Exception {
    long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
    try (ZooKeeper zooKeeper = new ZooKeeper(connectString, 30_000, event -> {})) {
      while (zooKeeper.getChildren(Nodes.LOG, false).size() > entries
          || snapshotsIn(zooKeeper.getChildren(Nodes.SNAPSHOT, false)) != 1) {
        assertThat(System.nanoTime()).as("time to drop what was replaced").isLessThan(deadlineNs);
        Thread.sleep(20);
      }
    }
  }

  private static long snapshotsIn(List<String> chunks) {
    return chunks.stream().map(name -> name.substring(0, name.lastIndexOf('_'))).distinct().count();
  }
}
