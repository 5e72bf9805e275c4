package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Forget;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogUpgradeTest {
  private static final int OLD = Versions.SUPPORTED.newest();
  private static final int NEW = OLD + 1;
  private static final int PUT_TAG = 1;

  private final LoneReplica old = new LoneReplica(Clock.SYSTEM, new Versions(OLD, OLD));
  private final LoneReplica upgraded = new LoneReplica(Clock.SYSTEM, new Versions(OLD, NEW));
  private long index;

  @Test
  void aNewCoordinatorWritesWhatAnOldOneCanRead() {
    old.replica.onEntry(1, commit(new Announce("old", "o:1", "o:2", OLD)));
    old.replica.onEntry(2, commit(new Announce("new", "n:1", "n:2", NEW)));
    old.replica.onEntry(3, commit(new DeleteQuery("q")));
    old.replica.onSnapshot(4, upgraded.replica.catalog().toSnapshot(new Versions(OLD, NEW)));

    assertThat(old.replica.catalog().version()).isEqualTo(OLD);
  }

  @Test
  void theVersionRisesOnceEveryCoordinatorIsUpgradedOrForgotten() {
    commit(new Announce("a", "a:1", "a:2", OLD));
    commit(new Announce("gone", "g:1", "g:2", OLD));
    commit(new Announce("a", "a:1", "a:2", NEW));
    assertThat(upgraded.replica.catalog().version()).isEqualTo(OLD);

    commit(new Forget("gone"));
    byte[] entry = commit(new DeleteQuery("q"));

    assertThat(upgraded.replica.catalog().version()).isEqualTo(NEW);
    assertThatThrownBy(() -> old.replica.onEntry(1, entry))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("protocol version " + NEW);
  }

  /** Version 5 has recorded no read, so any instant until then may have been read. */
  @Test
  void theEndOfAnUpgradeFromVersion5CountsAsAReadOfEveryQuery() {
    commit(new Announce("a", "a:1", "a:2", Versions.V6 - 1));
    long readUs = Clock.SYSTEM.wallUs();

    upgraded.replica.propose(new Announce("a", "a:1", "a:2", Versions.V6));
    upgraded.replica.poll(readUs);
    upgraded.replica.onEntry(++index, upgraded.appended.get(1));

    assertThat(upgraded.replica.catalog().readInstants().latestUs("q", readUs)).isEqualTo(readUs);
  }

  @Test
  void theStartOfANewClusterHoldsUpNoRead() {
    long nowUs = Clock.SYSTEM.wallUs();

    upgraded.replica.propose(new Announce("a", "a:1", "a:2", Versions.V6));
    upgraded.replica.poll(nowUs);
    upgraded.replica.onEntry(++index, upgraded.appended.get(0));

    assertThat(upgraded.replica.catalog().version()).isEqualTo(Versions.V6);
    assertThat(upgraded.replica.catalog().readInstants().latestUs("q", nowUs)).isZero();
  }

  /** The entry holds one command of each kind. Never regenerate these files. */
  @Test
  void readsALogWrittenByCommitFa388a0() throws IOException {
    old.replica.onEntry(1, fixture("entry"));

    assertHoldsTheFixture(old.replica.catalog());
  }

  @Test
  void readsASnapshotWrittenByCommitFa388a0() throws IOException {
    Catalog catalog =
        Catalog.fromSnapshot(fixture("snapshot"), new RosterScanner(Progress.IGNORED));

    assertHoldsTheFixture(catalog);
    assertHoldsTheFixture(
        Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED)));
  }

  /** There, {@code instance} was a label like any other. Now it is the id. */
  @Test
  void aPutOfCommitFa388a0IsJudgedByItsOwnRules() {
    commit(new DeclareMetric(new Metric("m", "", 0, 100, 1)));
    commit(new Enrol("a", instances("a", 1_200, 2)));
    commit(new Enrol("b", instances("b", 1_200, 1_200)));

    replayOldPut("accepted", "max(m{site='a'}) by (instance) > 90");
    replayOldPut("refused", "max(m{site='b'}) by (instance) > 90");
    commit(new PutQuery("today", Query.parse("max(m{site='a'}) by (instance) > 90")));

    assertThat(upgraded.replica.catalog().queries()).containsOnlyKeys("accepted");
  }

  @Test
  void serversOfVersion5WithoutAGaugeDoNotCountAgainstTheGroupsOfAPut() {
    commit(new Announce("a", "a:1", "a:2", Versions.V6 - 1));
    commit(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
    commit(new DeclareMetric(new Metric("gpu", "", 0, 100, 1)));
    commit(new Enrol("a", withGauge("load", instances("a", 1_200, 1))));
    commit(new Enrol("b", withGauge("gpu", instances("b", 10, 1))));

    commit(new PutQuery("accepted", Query.parse("max(gpu) by (instance) > 90")));
    commit(new PutQuery("refused", Query.parse("max(load) by (instance) > 90")));

    assertThat(upgraded.replica.catalog().queries()).containsOnlyKeys("accepted");
  }

  private static List<Member> withGauge(String gauge, List<Member> members) {
    MemberMetrics asVersion5Tells = MemberMetrics.of(List.of(gauge));
    return members.stream().map(one -> one.withMetrics(asVersion5Tells)).toList();
  }

  private void replayOldPut(String id, String query) {
    int version = 4;
    WireWriter entry = new WireWriter(version).fixed64(0).signed(0).unsigned(1);
    entry.text("").octet(version).octet(PUT_TAG).text(id).text(query).text("");
    upgraded.replica.onEntry(++index, entry.toBytes());
  }

  private static List<Member> instances(String site, int servers, int values) {
    return IntStream.range(0, servers)
        .mapToObj(
            n ->
                new Member(
                    site + n, new TreeMap<>(Map.of("site", site, "instance", "i" + n % values))))
        .toList();
  }

  private static void assertHoldsTheFixture(Catalog catalog) {
    assertThat(catalog.queries()).containsOnlyKeys("total", "lowest");
    StandingQuery total = requireNonNull(catalog.queries().get("total"));
    assertThat(total.query()).isEqualTo(Query.parse("sum(load{site=~'a.*'}) within 1% every 1s"));
    assertThat(total.revision()).isEqualTo(11);
    assertThat(total.owner()).isEqualTo("ops");
    assertThat(catalog.revision()).isEqualTo(54);
    assertThat(catalog.settings().timetable().leaseUs()).isEqualTo(4_000_000);
    assertThat(catalog.settings().retireAfterUs()).isEqualTo(60_000_000);
    assertThat(catalog.placement().coordinators())
        .map(CoordinatorEntry::id)
        .containsExactly("c1", "c2");
    Roster roster = catalog.rosters().latest();
    assertThat(roster.metrics().get(0).max()).isEqualTo(100);
    assertThat(roster.zones().stream().flatMap(zone -> zone.members().stream()))
        .map(Member::id)
        .containsExactly("a1", "b1");
  }

  /** Has the upgraded coordinator write a command, and returns the entry. */
  private byte[] commit(Command command) {
    upgraded.replica.propose(command);
    upgraded.replica.poll(0);
    byte[] entry = upgraded.appended.get(upgraded.appended.size() - 1);
    upgraded.replica.onEntry(++index, entry);
    return entry;
  }

  private static byte[] fixture(String name) throws IOException {
    try (InputStream in =
        CatalogUpgradeTest.class.getResourceAsStream("/catalog-fa388a0/" + name)) {
      return in.readAllBytes();
    }
  }
}
