package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Member processes, three unless a test says otherwise, under a {@link Load}. */
final class Cluster implements AutoCloseable {
  private static final long SETTLE_MS = 1_000;

  /** Several times what an election takes, were one allowed. */
  private static final Duration WATCH = Duration.ofSeconds(3);

  private final List<MemberProcess> members = new ArrayList<>();
  private final Load load;

  Cluster(MemberMain.Kind kind, Path dir) throws IOException {
    this(kind, dir, 3);
  }

  Cluster(MemberMain.Kind kind, Path dir, int size) throws IOException {
    List<InetSocketAddress> addresses = Ports.forMembers(size);
    for (int id = 1; id <= addresses.size(); id++) {
      MemberConfig config = new MemberConfig(id, addresses, dir.resolve("member" + id), true);
      members.add(new MemberProcess(kind, config));
      members.get(id - 1).start();
    }
    load = new Load(connectString());
  }

  List<MemberProcess> members() {
    return members;
  }

  /** Waits until all serve, and lists them with the leader first. */
  List<MemberProcess> awaitHealthy() throws InterruptedException {
    await("all members serve", () -> members.stream().allMatch(MemberProcess::isServing));
    awaitWrites(20);
    List<MemberProcess> ranked = new ArrayList<>();
    members.forEach(member -> ranked.add(member.isLeader() ? 0 : ranked.size(), member));
    return ranked;
  }

  void awaitWrites(int count) throws InterruptedException {
    int writes = load.writes() + count;
    int confirms = load.confirms() + count;
    await("the load goes on", () -> load.writes() >= writes && load.confirms() >= confirms);
  }

  List<String> acknowledged() {
    return load.acknowledged();
  }

  /** Checks that for a while no entry is delivered and no view confirmed, to old or new clients. */
  void assertSilent() throws InterruptedException {
    Thread.sleep(SETTLE_MS);
    int entries = acknowledged().size();
    int confirms = load.confirms();
    try (Client newcomer = new Client(connectString())) {
      assertThat(newcomer.tryConfirm(WATCH)).isFalse();
      assertThat(newcomer.delivered()).isEmpty();
    }
    assertThat(acknowledged()).hasSize(entries);
    assertThat(load.confirms()).isEqualTo(confirms);
  }

  /** Checks each of the members' own copy against all that the load has been told. */
  void assertNothingLost(List<MemberProcess> serving) {
    String[] acknowledged = acknowledged().toArray(String[]::new);
    for (MemberProcess member : serving) {
      assertThat(readFrom(member)).startsWith(acknowledged);
    }
  }

  List<String> readFrom(MemberProcess member) {
    try (Client reader = new Client(member.address())) {
      return reader.read();
    }
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() < deadlineNs)
          .withFailMessage(() -> "Gave up waiting until " + what + ". Members said:\n" + output())
          .isTrue();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws InterruptedException {
    for (MemberProcess member : members) {
      member.kill();
    }
    load.close();
  }

  private String connectString() {
    return members.stream().map(MemberProcess::address).collect(Collectors.joining(","));
  }

  private String output() {
    return members.stream().map(MemberProcess::output).collect(Collectors.joining("--\n"));
  }
}
