package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.Objects.requireNonNull;

import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Timetable;
import io.leeway.security.Access;
import io.leeway.security.Tokens;
import io.leeway.server.HostileClient.Attack;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Whatever a client with valid tokens does, a bystander is served and the heap stays flat. */
@Isolated("it measures the heap")
@Timeout(300)
class HostileClientIT {
  /** They never report. They make each search of the roster, and each thing kept of it, large. */
  private static final int IDLE_SOURCES = 8_000;

  /** For one attack. The pools of buffers and the catalog's log fill up meanwhile. */
  private static final long MAX_GROWTH_BYTES = 32 << 20;

  private static final String QUERY = "bystander";

  @TempDir Path dir;

  @Test
  void costlyAndMalformedRequests() throws Exception {
    assertHarmless(HostileClient.ATTACKS, MAX_GROWTH_BYTES);
  }

  @Test
  void refusedPuts() throws Exception {
    assertHarmless(List.of(HostileClient.LONG_REFUSED_PUTS), MAX_GROWTH_BYTES);
  }

  /** Those that are admitted stay, within the token's share of the heap. */
  @Test
  void moreQueriesThanFit() throws Exception {
    assertHarmless(List.of(HostileClient.COSTLY_QUERIES), Runtime.getRuntime().maxMemory() / 3);
  }

  private void assertHarmless(List<Attack> attacks, long maxGrowthBytes) throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.restore(Backups.ofIdleSources(IDLE_SOURCES));
      cluster.start(cluster.config("s1", cluster.relay.address()).maxAge(Duration.ofHours(1)), 42);
      cluster.admin.putQuery(QUERY, "sum(load{site=\"ams\"}) within 1");
      HostileClient hostile =
          new HostileClient(
              cluster,
              issue(cluster, "reader", Access.READ),
              issue(cluster, "writer", Access.WRITE));
      LeewayClient bystander = cluster.client(issue(cluster, "bystander", Access.READ));
      await(() -> bystander.answer(QUERY), answer -> answer.members() == 1 && isRight(answer));
      List<Answer> seen = new CopyOnWriteArrayList<>();
      cluster.own(bystander.watch(List.of(QUERY), seen::add));

      SoftAssertions softly = new SoftAssertions();
      for (Attack attack : attacks) {
        long before = liveBytes(seen);
        long fullCollections = fullCollections();
        softly.assertThat(hostile.run(attack)).as(attack.name()).doesNotContain(401, 403, 500);
        softly
            .assertThat(fullCollections())
            .as("during " + attack.name())
            .isEqualTo(fullCollections);
        await(hostile::openWatches, watches -> watches <= 1);
        softly.assertThat(liveBytes(seen) - before).as(attack.name()).isLessThan(maxGrowthBytes);
        softly.assertThat(bystander.listQueries()).as(attack.name()).isNotEmpty();
      }
      int answers = seen.size();
      await(seen::size, size -> size > answers);

      softly.assertThat(seen).allMatch(HostileClientIT::isRight);
      for (int i = 1; i < seen.size(); i++) {
        softly
            .assertThat(seen.get(i).timestampUs())
            .as("no beat is missed")
            .isLessThan(seen.get(i - 1).expiresUs());
      }
      softly.assertAll();
    }
  }

  private static boolean isRight(Answer answer) {
    return answer.status() == Answer.Status.BOUNDED
        && requireNonNull(answer.lo()) <= 42
        && requireNonNull(answer.hi()) >= 42;
  }

  /** Returns once the coordinator knows the token. */
  private static String issue(SecureCluster cluster, String name, Access access) throws Exception {
    String token = cluster.authority.issueToken(new Tokens.Holder(name, access));
    HostileClient holder = new HostileClient(cluster, token, token);
    Attack status =
        new Attack("status", 1, n -> new HostileClient.Request("GET", "/v1/status", ""));
    await(() -> holder.run(status), statuses -> statuses.contains(200));
    return token;
  }

  /** G1 makes one only when the heap has filled, as it would with a backlog that later drains. */
  private static long fullCollections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("G1 Old Generation"))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("run this test with G1"))
        .getCollectionCount();
  }

  /**
   * The collection that this forces stops the whole process, and with it the bystander's agent and
   * relay. Across a beat that would end the agent's lease, so it is done in a beat's first half.
   */
  private static long liveBytes(List<Answer> seen) throws Exception {
    long halfBeatUs = Timetable.DEFAULT.beatUs() / 2;
    await(
        () -> seen.isEmpty() ? 0 : seen.get(seen.size() - 1).timestampUs(),
        beatUs -> Clock.SYSTEM.wallUs() < beatUs + halfBeatUs);
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
