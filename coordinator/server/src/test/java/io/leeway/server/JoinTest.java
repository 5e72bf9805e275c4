package io.leeway.server;

import static io.leeway.server.Cluster.LOAD;
import static io.leeway.server.Cluster.await;
import static io.leeway.server.SecureCluster.ZONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.Agent;
import io.leeway.agent.JoinClient;
import io.leeway.agent.SourceConfig;
import io.leeway.client.Answer;
import io.leeway.client.Interval;
import io.leeway.client.SourcePage;
import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.security.Identity.Pin;
import io.leeway.security.authority.Rotation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Join tokens and renewal, with real agents, a relay and a coordinator. */
@ResourceLock(SecureCluster.LOCK)
class JoinTest {
  private static final String ID = "cache-17";
  private static final int SOURCES = 100;

  @TempDir Path dir;

  @Test
  void aServerJoinsKeepsItsIdRenewsItsKeyAndRecoversFromARevocation() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      writeToken(cluster, null);
      try (Agent ignored = startAndAwaitAnswer(cluster, 10)) {
        assertThat(check(config(cluster, "own.key"))).isEqualTo(Verdict.ENROLLED);
        assertThat(check(config(cluster, "thief.key"))).isEqualTo(Verdict.ID_IN_USE);
        assertThat(check(config(cluster, "own.key").label("site", "lon")))
            .isEqualTo(Verdict.LABELS_REFUSED);
      }

      // An agent asks at its start, so each new one stands in for a wait of five minutes.
      Files.delete(dir.resolve("join.token"));
      cluster.authority.rotateZone(ZONE, Rotation.ADD);
      cluster.authority.rotateZone(ZONE, Rotation.SWITCH);
      KeyRing switched =
          KeyRing.parse(Files.readString(cluster.keys.zoneKey(ZONE)))
              .forSource(ID, ownKeys().salt());
      SourceConfig renewing = config(cluster, "own.key").build();
      await(
          () -> JoinClient.ask(renewing, Purpose.GET_KEYS).get(0).outcome(),
          offer -> switched.equals(offer.keys()));
      try (Agent ignored = startAndAwaitAnswer(cluster, 20)) {
        await(this::ownKeys, switched::equals);
      }

      Files.copy(dir.resolve("own.key"), dir.resolve("thief.key"));
      cluster.authority.revokeSource(ZONE, ID);
      cluster.authority.rotateZone(ZONE, Rotation.DROP);
      await(() -> check(config(cluster, "thief.key")), Verdict.WRONG_KEY::equals);
      writeToken(cluster, ID);
      startAndAwaitAnswer(cluster, 30).close();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1641: nothing tells the thief of a join token from its owner",
      withExceptions = AssertionError.class)
  void aStolenTokenEnrolsNoMadeUpServer() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");

      try (Agent madeUp = Agent.start(fetchAKeyAsAThief(cluster).build())) {
        madeUp.gauge(LOAD.name()).set(90);
        List<Answer> answers = new CopyOnWriteArrayList<>();
        cluster.admin.watch(List.of("all"), answers::add);
        await(
            () -> answers,
            seen -> seen.size() > 10 || seen.stream().anyMatch(JoinTest::countsAServer));

        assertThat(answers).noneMatch(JoinTest::countsAServer);
      }
    }
  }

  @Test
  void aRevokedTokenTakesItsServersWithItEvenThroughARotation() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      cluster.start(cluster.config("bystander", cluster.relay.address()), 1);
      cluster.own(Agent.start(fetchAKeyAsAThief(cluster).build())).gauge(LOAD.name()).set(90);
      awaitAnswer(cluster, 91);
      TokenNumber stolen =
          JoinToken.parse(Files.readString(dir.resolve("stolen.token"))).claims().number();

      cluster.authority.revokeJoinToken(ZONE, stolen);
      cluster.authority.rotateZone(ZONE, Rotation.ADD);

      await(() -> cluster.admin.answer("all").missingSources(), List.of(ID)::equals);
      SourcePage.Filter admitted = new SourcePage.Filter(false, null, null, stolen.toString(), 9);
      assertThat(cluster.admin.listSources(admitted).sources())
          .extracting(SourcePage.Source::id)
          .containsExactly(ID);
      cluster.admin.retireSource(ID);
      awaitAnswer(cluster, 1);
    }
  }

  @Test
  void aTokenThatIsUsedUpStaysSoAtARelayThatStartsLater() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      Files.writeString(
          dir.resolve("join.token"),
          cluster.authority.issueLimitedJoinToken(ZONE, Instant.now().plusSeconds(600), 1).text());
      startAndAwaitAnswer(cluster, 10);

      cluster.relay.close();
      SourceConfig.Builder second =
          SourceConfig.builder("second")
              .keyFile(dir.resolve("second.key"), dir.resolve("join.token"))
              .label("site", ZONE)
              .relay(cluster.relay("b").address())
              .gauges(LOAD.name());

      assertThat(check(second)).isEqualTo(Verdict.WRONG_KEY);
    }
  }

  @Test
  void aKeyThatWasFetchedBeforeItsServerEnrolledCannotSpeakForIt() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      SourceConfig.Builder thief = fetchAKeyAsAThief(cluster);
      try (Agent ignored = startAndAwaitAnswer(cluster, 10)) {
        assertThat(check(thief)).isEqualTo(Verdict.ID_IN_USE);
      }
      List<Answer> answers = new CopyOnWriteArrayList<>();
      cluster.admin.watch(List.of("all"), answers::add);

      try (Agent liar = Agent.start(thief.build())) {
        liar.gauge(LOAD.name()).set(90);
        await(() -> answers.stream().filter(JoinTest::lacksItsMember).count(), n -> n >= 4);
      }

      assertThat(answers)
          .noneMatch(answer -> answer.bounded().filter(sum -> sum.lo() > 50).isPresent());
      startAndAwaitAnswer(cluster, 20).close();
    }
  }

  @Test
  void revokingAZoneShutsOutAKeyThatWasFetchedBeforeItsServerEnrolled() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      SourceConfig.Builder thief = fetchAKeyAsAThief(cluster);

      try (Agent running = startAndAwaitAnswer(cluster, 10)) {
        assertThat(check(thief)).isEqualTo(Verdict.ID_IN_USE);
        // A token of version 5 fetched the key that has no salt.
        Path unsalted = Files.copy(cluster.authority.issueSource(ZONE, ID), dir.resolve("old.key"));
        SourceConfig.Builder earlierThief = config(cluster, "old.key").keyFile(unsalted);
        assertThat(check(earlierThief)).isEqualTo(Verdict.ENROLLED);

        cluster.authority.revokeZone(ZONE);
        writeToken(cluster, ID);

        await(() -> check(thief), Verdict.WRONG_KEY::equals);
        assertThat(check(earlierThief)).isEqualTo(Verdict.WRONG_KEY);
        running.gauge(LOAD.name()).set(20);
        awaitAnswer(cluster, 20);
      }
    }
  }

  @Test
  void aServerThatARestoreGivesAnEarlierKeyIsMissingUntilItIsRetired() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      writeToken(cluster, null);
      startAndAwaitAnswer(cluster, 10).close();
      String backup = cluster.admin.backup();
      Files.delete(dir.resolve("own.key"));
      cluster.admin.retireSource(ID);
      Agent reinstalled = startAndAwaitAnswer(cluster, 20);
      Files.delete(dir.resolve("join.token"));

      cluster.admin.restore(backup);
      await(
          () -> cluster.admin.answer("all"),
          answer -> lacksItsMember(answer) && "duplicate_source".equals(answer.reason()));

      reinstalled.gauge(LOAD.name()).set(30);
      cluster.admin.retireSource(ID);
      awaitAnswer(cluster, 30);
    }
  }

  @Test
  void aServerThatLostItsSaltedKeyReturnsWithATokenForItsIdWhichEndsThatKey() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      writeToken(cluster, null);
      startAndAwaitAnswer(cluster, 10).close();
      Files.move(dir.resolve("own.key"), dir.resolve("lost.key"));
      assertThat(check(config(cluster, "own.key"))).isEqualTo(Verdict.ID_IN_USE);

      writeToken(cluster, ID);
      await(startAndAwaitAnswer(cluster, 20)::isReady, Boolean::booleanValue);

      Files.delete(dir.resolve("join.token"));
      assertThat(check(config(cluster, "lost.key"))).isEqualTo(Verdict.WRONG_KEY);
    }
  }

  @Test
  void answersStayRightAndKeepComingDuringAFloodWithAStolenToken() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir);
        DatagramChannel thief = DatagramChannel.open().connect(cluster.relay.address())) {
      for (int i = 0; i < SOURCES; i++) {
        cluster.start(cluster.config("s" + i, cluster.relay.address()), 1);
      }
      cluster.admin.putQuery("all", "sum(load) within 1");
      await(() -> cluster.admin.answer("all"), JoinTest::isBoundedOverAll);
      List<Answer> answers = new CopyOnWriteArrayList<>();
      cluster.admin.watch(List.of("all"), answers::add);
      Instant expiresAt = Instant.now().plus(Duration.ofHours(1));
      Credential stolen = Credential.of(cluster.authority.issueJoinToken(ZONE, expiresAt, null));
      List<byte[]> requests = new ArrayList<>();
      for (int i = 0; i < SOURCES; i++) {
        requests.add(exchange("made-up-" + i, stolen).request());
        requests.add(exchange("s" + i, stolen).request());
        requests.add(exchange("s" + i, Credential.NONE).request());
      }

      await(
          () -> {
            for (byte[] request : requests) {
              thief.write(ByteBuffer.wrap(request));
            }
            return answers.stream()
                .filter(answer -> answer.members() - answer.missing() == SOURCES)
                .count();
          },
          whole -> whole >= 4);

      for (Answer answer : answers) {
        if (answer.bounded().isPresent() || answer.members() - answer.missing() == SOURCES) {
          Interval sum = answer.bounded().orElseGet(() -> requireNonNull(answer.reported()));
          assertThat(1.0 * SOURCES).isBetween(sum.lo(), sum.hi());
        }
      }
      await(() -> cluster.admin.answer("all"), JoinTest::isBoundedOverAll);
    }
  }

  @Test
  void aServerWithAnExpiredTokenIsMissedAndWarnedOfUntilItHasAnother() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("other", cluster.relay.address()), 1);
      cluster.admin.putQuery("all", "sum(load) within 1");
      awaitAnswer(cluster, 1);
      Instant expiredAt = Instant.now().minusSeconds(1);
      Files.writeString(
          dir.resolve("join.token"),
          cluster.authority.issueJoinToken(ZONE, expiredAt, null).text());

      Agent agent = cluster.own(Agent.start(config(cluster, "own.key").build()));
      agent.gauge(LOAD.name()).set(10);

      await(() -> cluster.admin.answer("all").missingSources(), List.of(ID)::equals);
      await(
          () -> String.join(" ", cluster.admin.status().warnings()),
          all -> all.contains("join token has expired"));
      assertThat(cluster.admin.answer("all").hi()).isFinite();
      assertThat(agent.isReady()).isFalse();
      writeToken(cluster, null);
      awaitAnswer(cluster, 11);
      await(agent::isReady, Boolean::booleanValue);
    }
  }

  @Test
  void aRefusedServerWithAnOldKeyFileIsMissingInEveryAnswer() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("other", cluster.relay.address()), 1);
      cluster.admin.putQuery("all", "sum(load) within 1");
      awaitAnswer(cluster, 1);
      Files.copy(cluster.authority.issueSource(ZONE, "image"), dir.resolve("own.key"));
      Files.writeString(
          dir.resolve("join.token"),
          cluster.authority.issueJoinToken(ZONE, Instant.now().minusSeconds(1), null).text());
      cluster.own(Agent.start(config(cluster, "own.key").build()));
      await(() -> cluster.admin.answer("all").missingSources(), List.of(ID)::equals);

      List<Answer> answers = new CopyOnWriteArrayList<>();
      cluster.admin.watch(List.of("all"), answers::add);
      Thread.sleep(Duration.ofSeconds(14).toMillis());

      assertThat(answers).isNotEmpty().noneMatch(answer -> answer.bounded().isPresent());
    }
  }

  /** Bug 6065. */
  @Test
  void aRefusedServerRenewsItsKeySoThatARotationDoesNotHideIt() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("other", cluster.relay.address()), 1);
      cluster.admin.putQuery("all", "sum(load) within 1");
      awaitAnswer(cluster, 1);
      Files.copy(cluster.authority.issueSource(ZONE, ID), dir.resolve("own.key"));
      SourceConfig.Builder mistyped =
          config(cluster, "own.key").keyFile(dir.resolve("own.key")).label("site", "lon");
      SourceConfig unheard = cluster.config("unheard", cluster.relay.address()).build();
      cluster.own(Agent.start(mistyped.build()));
      await(() -> cluster.admin.answer("all").missingSources(), List.of(ID)::equals);

      cluster.authority.rotateZone(ZONE, Rotation.ADD);

      KeyRing added = KeyRing.parse(Files.readString(cluster.keys.zoneKey(ZONE))).forSource(ID);
      await(this::ownKeys, added::equals);
      assertThat(JoinClient.ask(unheard, Purpose.GET_KEYS).get(0).outcome().keys()).isNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 6354: nothing that it sends is authentic once its token has been dropped",
      withExceptions = AssertionError.class)
  void aRefusedServerWithOnlyATokenStaysMissingThroughARotation() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("other", cluster.relay.address()), 1);
      cluster.admin.putQuery("all", "sum(load) within 1");
      awaitAnswer(cluster, 1);
      writeToken(cluster, null);
      cluster.own(Agent.start(config(cluster, "own.key").label("site", "lon").build()));
      await(() -> cluster.admin.answer("all").missingSources(), List.of(ID)::equals);
      List<Answer> answers = new CopyOnWriteArrayList<>();
      cluster.admin.watch(List.of("all"), answers::add);

      for (Rotation step : List.of(Rotation.ADD, Rotation.SWITCH, Rotation.DROP)) {
        cluster.authority.rotateZone(ZONE, step);
      }
      await(
          () -> answers,
          seen -> seen.size() > 15 || seen.stream().anyMatch(JoinTest::countsAServer));

      assertThat(answers).noneMatch(JoinTest::countsAServer);
    }
  }

  /** Bug 6066. */
  @Test
  void anEnrolledServerRejoinsWithItsLabelsAfterThePinsHaveBeenNarrowed() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      writeToken(cluster, null);
      Agent running = startAndAwaitAnswer(cluster, 10);
      SourceConfig.Builder newcomer = cluster.config("new", cluster.relay.address());

      cluster.authority.issueRelay(ZONE, List.of(new Pin("site", "ams-1")));
      await(() -> check(newcomer), Verdict.LABELS_REFUSED::equals);

      assertThat(check(config(cluster, "own.key"))).isEqualTo(Verdict.ENROLLED);
      assertThat(check(config(cluster, "own.key").label("pool", "new")))
          .isEqualTo(Verdict.LABELS_REFUSED);
      cluster.authority.revokeZone(ZONE);
      writeToken(cluster, ID);
      await(() -> check(newcomer), Verdict.WRONG_KEY::equals);
      running.gauge(LOAD.name()).set(20);
      awaitAnswer(cluster, 20);
    }
  }

  @Test
  void anAgentIsNotReadyForAGaugeOrAnInputThatNoRecordHas() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      writeToken(cluster, null);
      Agent agent = startAndAwaitAnswer(cluster, 10);
      await(agent::isReady, Boolean::booleanValue);

      agent = cluster.own(agent.restartWith(config(cluster, "own.key").build()));
      assertThat(agent.isReady()).isTrue();

      agent = cluster.own(agent.restartWith(config(cluster, "own.key").gauges("more").build()));
      assertThat(agent.isReady()).isFalse();
      await(agent::isReady, Boolean::booleanValue);

      cluster.relay.close();
      agent.instruments();
      await(agent::isReady, isReady -> !isReady);
    }
  }

  private SourceConfig.Builder fetchAKeyAsAThief(SecureCluster cluster) throws Exception {
    writeToken(cluster, null);
    Path stolenToken = Files.copy(dir.resolve("join.token"), dir.resolve("stolen.token"));
    SourceConfig.Builder thief =
        config(cluster, "thief.key").keyFile(dir.resolve("thief.key"), stolenToken);
    KeyRing fetched =
        await(
                () -> JoinClient.ask(thief.build(), Purpose.GET_KEYS).get(0).outcome(),
                offer -> offer.keys() != null)
            .keys();
    Files.writeString(dir.resolve("thief.key"), requireNonNull(fetched).text());
    return thief;
  }

  private static boolean countsAServer(Answer answer) {
    return answer.members() == 1 && answer.bounded().isPresent();
  }

  private static boolean lacksItsMember(Answer answer) {
    return answer.members() == 1 && answer.bounded().isEmpty();
  }

  private static JoinExchange exchange(String id, Credential credential) {
    return new JoinExchange(id, new TreeMap<>(Map.of("site", ZONE)), credential, Purpose.GET_KEYS);
  }

  private static boolean isBoundedOverAll(Answer answer) {
    return answer.bounded().isPresent() && answer.members() == SOURCES;
  }

  private Agent startAndAwaitAnswer(SecureCluster cluster, double load) throws Exception {
    Agent agent = cluster.own(Agent.start(config(cluster, "own.key").build()));
    agent.gauge(LOAD.name()).set(load);
    awaitAnswer(cluster, load);
    return agent;
  }

  private static void awaitAnswer(SecureCluster cluster, double load) throws Exception {
    await(
        () -> cluster.admin.answer("all").bounded(),
        sum -> sum.isPresent() && sum.get().lo() <= load && load <= sum.get().hi());
  }

  private SourceConfig.Builder config(SecureCluster cluster, String keyFile) throws IOException {
    return SourceConfig.builder(ID)
        .keyFile(dir.resolve(keyFile), dir.resolve("join.token"))
        .label("site", ZONE)
        .relay(cluster.relay.address())
        .gauges(LOAD.name());
  }

  private void writeToken(SecureCluster cluster, @Nullable String id) throws IOException {
    Instant expiresAt = Instant.now().plus(Duration.ofHours(1));
    Files.writeString(
        dir.resolve("join.token"), cluster.authority.issueJoinToken(ZONE, expiresAt, id).text());
  }

  private KeyRing ownKeys() throws IOException {
    return KeyRing.parse(Files.readString(dir.resolve("own.key")));
  }

  /** Asks again if the relay was too slow to reply. */
  private static Verdict check(SourceConfig.Builder config) throws Exception {
    return await(
        () -> JoinClient.ask(config.build(), Purpose.CHECK).get(0).outcome().verdict(),
        verdict -> verdict.kind() != Verdict.Kind.UNAVAILABLE);
  }
}
