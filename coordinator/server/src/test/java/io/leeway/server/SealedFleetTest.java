package io.leeway.server;

import static io.leeway.server.Cluster.LOAD;
import static io.leeway.server.Cluster.await;
import static io.leeway.server.SecureCluster.ZONE;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.leeway.agent.Source;
import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.network.MalformedInput;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.time.Clock;
import io.leeway.security.authority.Rotation;
import io.leeway.server.Wiretap.Captured;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.slf4j.LoggerFactory;

/** A zone's answers while its keys are replaced, and while it is attacked. */
@ResourceLock(SecureCluster.LOCK)
class SealedFleetTest {
  private static final String DEAD = "s0";
  private static final String RESTARTED = "s1";
  private static final int RECEIVER_NONCE_AT = 9;
  private static final int PACKET_NUMBER_AT = 17;
  private static final int SOURCES = 100;
  private static final double EACH = 5;
  private static final long BEAT_MS = 1_800;

  /** Of each of the four kinds of bad datagram, ten for each genuine report. */
  private static final int ROUNDS_PER_BEAT = 10;

  @TempDir Path dir;

  @Test
  void everyKeyIsRotatedWithNoWidenedAnswer() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      InetSocketAddress relay = cluster.relay.address();
      List<Source> fleet = startFleet(cluster, relay);
      KeyRing stolen = KeyRing.parse(Files.readString(cluster.authority.issueSource(ZONE, "old")));
      List<Answer> answers = watchOnceBounded(cluster, "all", "sum(load) within 1", SOURCES);

      for (Rotation step : Rotation.values()) {
        cluster.authority.rotateCertificates(step);
        cluster.authority.rotateZone(ZONE, step);
        awaitBeats(answers, 2);
      }
      assertThat(answers).allSatisfy(answer -> assertBoundedAround(answer, SOURCES * EACH));
      assertThat(cluster.relayLoops.malformedInput().count()).isZero();

      cluster.start(cluster.config("old", relay).keys(() -> stolen), 1);
      await(() -> cluster.relayLoops.malformedInput().count(), refused -> refused > 0);

      // Only new connections show that the new certificates are in use.
      cluster.relay("b");
      cluster.relay.close();
      fleet.forEach(source -> source.gauge(LOAD.name()).set(2 * EACH));
      LeewayClient newcomer = cluster.client(Files.readString(cluster.keys.adminToken()));
      await(() -> newcomer.answer("all").bounded(), sum -> sum.isPresent() && sum.get().lo() > 900);
    }
  }

  @Test
  void aFloodOfGarbageForgeriesAndReplaysChangesNoAnswer() throws Exception {
    ListAppender<ILoggingEvent> log = new ListAppender<>();
    try (SecureCluster cluster = new SecureCluster(dir);
        DatagramChannel forger = DatagramChannel.open().bind(Cluster.ANY_PORT);
        DatagramChannel replayer = DatagramChannel.open().bind(Cluster.ANY_PORT)) {
      Wiretap tap = cluster.own(new Wiretap(cluster.relay.address()));
      List<Source> fleet = startFleet(cluster, tap.address());
      awaitBeats(watchOnceBounded(cluster, "all", "sum(load) within 1", SOURCES), 1);

      cluster.agents.remove(fleet.get(0));
      cluster.agents.remove(fleet.get(1));
      cluster.start(cluster.config(RESTARTED, tap.address()), 100);
      double living = 100 + (SOURCES - 2) * EACH;
      List<Answer> ofLiving =
          watchOnceBounded(cluster, "living", "sum(load{id!=\"s0\"}) within 1", SOURCES - 1);
      await(() -> cluster.admin.answer("all"), answer -> answer.missing() == 1);
      List<Answer> ofAll = new CopyOnWriteArrayList<>();
      cluster.admin.watch(List.of("all"), ofAll::add);

      log.start();
      ((Logger) LoggerFactory.getLogger(MalformedInput.class)).addAppender(log);
      long sent = flood(tap, forger, replayer, cluster.relay.address());

      assertThat(ofLiving).hasSizeGreaterThan(2);
      assertThat(ofLiving).allSatisfy(answer -> assertBoundedAround(answer, living));
      assertThat(ofAll).isNotEmpty().allMatch(answer -> answer.missing() == 1);
      await(
          () -> cluster.relayLoops.malformedInput().count() + cluster.agents.refused(),
          refused -> refused >= sent);
      assertThat(repliesTo(forger)).isEmpty();
      // An agent that has restarted cannot tell a recording from a relay that is taking over.
      assertThat(repliesTo(replayer))
          .hasSizeLessThanOrEqualTo(countToEarlierRun(tap, cluster.relay.address()))
          .noneMatch(reply -> reply.from().equals(cluster.relay.address()))
          .extracting(Captured::bytes)
          .allMatch(reply -> isChallenge(reply) && sourceOf(reply).equals(RESTARTED));
      assertThat(log.list).hasSizeBetween(1, 10);
    } finally {
      log.stop();
    }
  }

  /** Returns how many datagrams must be refused, which leaves out some that may be ignored. */
  private static long flood(
      Wiretap tap, DatagramChannel forger, DatagramChannel replayer, InetSocketAddress relay)
      throws IOException, InterruptedException {
    List<Captured> recording = tap.captured();
    Random random = new Random(1);
    long refusable = 0;
    for (int round = 0; round < 3 * ROUNDS_PER_BEAT; round++) {
      for (int i = 0; i < SOURCES; i++) {
        Captured old = recording.get((round * SOURCES + i) % recording.size());
        byte[] garbage = new byte[random.nextInt(Datagram.MAX_BYTES)];
        random.nextBytes(garbage);
        forger.send(ByteBuffer.wrap(garbage), relay);
        forger.send(forgery(i % 2 == 0 ? "s" + i : "x" + random.nextLong(), relay), relay);
        replayer.send(ByteBuffer.wrap(old.bytes()), old.to());
        tap.send(old.bytes(), old.to());
        boolean toLastRun =
            old.from().equals(relay) && Set.of(DEAD, RESTARTED).contains(sourceOf(old.bytes()));
        refusable += toLastRun || isChallenge(old.bytes()) ? 2 : 4;
      }
      Thread.sleep(BEAT_MS / ROUNDS_PER_BEAT);
    }
    return refusable;
  }

  /** The relay's datagrams to the restarted source, but for those of the session it has now. */
  private static int countToEarlierRun(Wiretap tap, InetSocketAddress relay) {
    List<Long> sessions =
        tap.captured().stream()
            .filter(old -> old.from().equals(relay))
            .map(Captured::bytes)
            .filter(old -> sourceOf(old).equals(RESTARTED) && !isChallenge(old))
            .map(old -> ByteBuffer.wrap(old).getLong(RECEIVER_NONCE_AT))
            .toList();
    return sessions.size() - Collections.frequency(sessions, sessions.get(sessions.size() - 1));
  }

  private static List<Captured> repliesTo(DatagramChannel attacker) throws IOException {
    List<Captured> replies = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(2 * Datagram.MAX_BYTES);
    attacker.configureBlocking(false);
    for (SocketAddress from = attacker.receive(buffer);
        from != null;
        from = attacker.receive(buffer.clear())) {
      byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
      replies.add(new Captured(from, attacker.getLocalAddress(), bytes));
    }
    return replies;
  }

  private static String sourceOf(byte[] packet) {
    return PacketCodec.claimedSource(ByteBuffer.wrap(packet));
  }

  private static boolean isChallenge(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(PACKET_NUMBER_AT) == 0;
  }

  private static ByteBuffer forgery(String id, InetSocketAddress relay) {
    List<byte[]> sealed = new ArrayList<>();
    PacketCodec.atSource(id, KeyRing::random, Clock.SYSTEM, (to, packet) -> sealed.add(packet))
        .send(relay, new Hello(id, 1, 0, false, new TreeMap<>(), List.of(LOAD.name())));
    return ByteBuffer.wrap(sealed.get(0));
  }

  private static List<Source> startFleet(SecureCluster cluster, InetSocketAddress via)
      throws IOException {
    List<Source> fleet = new ArrayList<>();
    for (int i = 0; i < SOURCES; i++) {
      fleet.add(cluster.start(cluster.config("s" + i, via), EACH));
    }
    return fleet;
  }

  private static List<Answer> watchOnceBounded(
      SecureCluster cluster, String id, String query, int members) throws Exception {
    cluster.admin.putQuery(id, query);
    await(
        () -> cluster.admin.answer(id),
        answer -> answer.bounded().isPresent() && answer.members() == members);
    List<Answer> answers = new CopyOnWriteArrayList<>();
    cluster.admin.watch(List.of(id), answers::add);
    return answers;
  }

  private static void awaitBeats(List<Answer> answers, int beats) throws Exception {
    int wanted = Math.max(1, answers.size()) + beats;
    await(answers::size, size -> size >= wanted);
  }

  private static void assertBoundedAround(Answer answer, double truth) {
    assertThat(answer.bounded())
        .as("%s", answer)
        .hasValueSatisfying(sum -> assertThat(truth).isBetween(sum.lo(), sum.hi()));
  }
}
