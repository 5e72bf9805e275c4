package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.EncodedReadings.NewNames;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.SourceHost;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Zone b's relays, or its server b8, put what they like in the keys of series. */
class HostileKeysTest {
  private static final String ALERT = "disk_pct > 90";
  private static final String BY_SITE = "topk(2, sum by (site) (disk_pct)) within 1";

  private final DigestTap digests = new DigestTap();
  private final ScenarioCluster scene = new ScenarioCluster(world -> world.network().tap(digests));
  private final Map<String, SourceHost> hosts = new HashMap<>();
  private final Map<String, Supplier<List<Line>>> pages = new HashMap<>();

  HostileKeysTest() {
    List.of("a9", "b8", "b9").forEach(this::addServer);
    scene.run(4 * BEAT_US);
  }

  @Test
  void aRelayCannotMakeAnotherZonesServerFire() {
    relaysReport(Key.of("a9", "mount", "/"));
    scene.put("q", ALERT);

    assertZoneBIsMissingFrom(lastAnswer());
  }

  @Test
  void aRelayCannotGiveItsOwnServersSeriesAnotherSite() {
    relaysReport(Key.of("b9", "mount", "/", "site", "a"));
    scene.put("q", ALERT);

    assertZoneBIsMissingFrom(lastAnswer());
  }

  @Test
  void aRelayCannotAddToAnotherSitesGroup() {
    relaysReport(Key.of("a"));
    scene.put("q", BY_SITE);

    assertZoneBIsMissingFrom(lastAnswer());
  }

  @Test
  void anAgentCannotAddToAnotherSitesGroupAndCostsItsNeighbourNothing() {
    agentReports(Key.of("a"));
    scene.put("q", BY_SITE);

    assertThat(lastAnswer().missingSources()).containsExactly("b8");
  }

  @Test
  void anAgentCannotUseOneLabelTwice() {
    pages.put("b8", () -> disks(1, "", 99));
    agentReports(Key.of("mount", "/", "mount", "/var"));
    scene.put("q", "disk_pct within 1");

    assertThat(lastAnswer().missingSources()).containsExactly("b8");
  }

  @Test
  void aQueryMayItselfReplaceAServersLabel() {
    scene.put("q", "sum by (site) (label_replace(disk_pct, 'site', 'x', '', '')) within 1");

    assertThat(lastAnswer().status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aServerWithHundredsOfWorseSeriesHidesNoOtherServersAlert() {
    pages.put("a9", () -> disks(1, "", 91));
    pages.put("b9", () -> disks(1, "", 92));
    pages.put("b8", () -> disks(300, "", 99));
    scene.put("q", ALERT);

    assertThat(firing(lastAnswer())).contains("a9", "b8", "b9");
  }

  @Test
  void aServerWhoseSeriesAreNewAtEveryBeatKeepsNoOtherGroupFromFiring() {
    pages.put("a9", () -> disks(1, "steady", 91));
    pages.put("b8", () -> disks(450, scene.nowUs() / BEAT_US + "-", 99));
    scene.put("q", "max by (mount) (disk_pct) > 90 for 50s");
    scene.run(30 * BEAT_US);

    assertThat(lastAnswer().groups())
        .filteredOn(group -> group.result().alert() == AlertState.FIRING)
        .map(group -> group.labels().get("mount"))
        .containsExactly("/steady0");
  }

  private static void assertZoneBIsMissingFrom(Answer answer) {
    assertThat(firing(answer)).isEmpty();
    assertThat(answer.reason()).isEqualTo(Reason.VALUE_UNKNOWN);
    assertThat(answer.missingSources()).containsExactly("b1", "b2", "b8", "b9");
  }

  private static List<String> firing(Answer answer) {
    return answer.groups().stream()
        .filter(group -> group.result().alert() == AlertState.FIRING)
        .map(group -> group.labels().getOrDefault("instance", ""))
        .toList();
  }

  /** The relays replace the values of each subject that has keys. */
  private void relaysReport(Key key) {
    KeyedSummary forged = new KeyedSummary(List.of(KeyedValue.of(key, 99, 99)), null);
    UnaryOperator<Update> forge =
        update ->
            update.values().listed().stream().anyMatch(one -> one.key().equals(Key.NONE))
                ? update
                : new Update(
                    update.number(),
                    Updates.Kind.WHOLE,
                    forged,
                    update.unknown(),
                    update.peak(),
                    update.bits());
    for (Host relay : scene.world.relaysOf("b")) {
      digests.leaveToCaller(relay);
      Network.Lie lie =
          sent -> List.of(sent instanceof Digest digest ? rewritten(relay, digest, forge) : sent);
      scene.world.network().corrupt(relay, lie);
    }
  }

  private Digest rewritten(Host relay, Digest digest, UnaryOperator<Update> rewrite) {
    Digest.Changes honest = digest.changes();
    List<Update> updates = digests.read(relay, digest).stream().map(rewrite).toList();
    Digest.Changes changes =
        new Digest.Changes(
            honest.plans(),
            honest.factors(),
            Update.encode(updates),
            honest.recentres(),
            honest.groups());
    return new Digest(
        digest.session(),
        digest.sentAtUs(),
        digest.instantUs(),
        digest.first(),
        digest.presence(),
        digest.ranges(),
        changes,
        digest.covered());
  }

  /** The agent spells every key of its dictionary like this one. */
  private void agentReports(Key key) {
    Network.Lie lie =
        sent -> {
          if (!(sent instanceof Report report) || report.expressions() == null) {
            return List.of(sent);
          }
          EncodedReadings honest = report.expressions();
          NewNames<Key> keys =
              new NewNames<>(
                  honest.keys().first(), Collections.nCopies(honest.keys().names().size(), key));
          return List.of(
              new Report(
                  report.source(),
                  report.incarnation(),
                  report.sentAtUs(),
                  report.instantUs(),
                  report.orderId(),
                  report.wantsTime(),
                  report.leaving(),
                  report.readings(),
                  new EncodedReadings(
                      honest.edition(), honest.expressions(), keys, honest.body())));
        };
    scene.world.network().corrupt(requireNonNull(hosts.get("b8")), lie);
  }

  private Answer lastAnswer() {
    return scene.run(5 * BEAT_US).stream()
        .map(ScenarioCluster.Told::answer)
        .filter(answer -> answer.query().equals("q"))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private void addServer(String id) {
    String site = id.substring(0, 1);
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    hosts.put(id, host);
    pages.put(id, () -> disks(1, "", 10));
    scene
        .world
        .timeline()
        .every(
            BEAT_US / 2,
            () -> host.publish(new Page(id, Map.of(), requireNonNull(pages.get(id)).get(), true)));
  }

  private static List<Line> disks(int count, String prefix, double percent) {
    return IntStream.range(0, count)
        .mapToObj(disk -> new Line("disk_pct", "mount", "/" + prefix + disk, percent))
        .toList();
  }
}
