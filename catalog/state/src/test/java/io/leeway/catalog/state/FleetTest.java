package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.FleetChange.ConfirmRetirements;
import io.leeway.catalog.state.FleetChange.EndMaintenance;
import io.leeway.catalog.state.FleetChange.Expect;
import io.leeway.catalog.state.FleetChange.ExpireMaintenance;
import io.leeway.catalog.state.FleetChange.RetireSilent;
import io.leeway.catalog.state.FleetChange.StartMaintenance;
import io.leeway.catalog.state.FleetChange.StopExpecting;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.membership.RunId;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterCodec;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long MINUTE_US = 60_000_000;
  private static final String ADMIN = "";

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);
  private long nowUs = 1_000 * BEAT_US;

  FleetTest() {
    apply(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
    apply(new DeclareMetric(new Metric("gpu", "", 0, 100, 1)));
    for (int zone = 0; zone < 10; zone++) {
      String name = "z" + zone;
      apply(
          new Enrol(name, ids(name, 0, 100).stream().map(id -> agent(id, name, "load")).toList()));
    }
    nowUs += 10 * BEAT_US;
  }

  @Test
  void aMetricThatOnlyAQueryOfSeriesUsesCannotBeDeleted() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(new Command.PutQuery("bits", Query.parse("sum(load * 8) within 1")));

    assertThat(apply(new Command.DeleteMetric("load")).kind()).isEqualTo(Outcome.Kind.CONFLICT);
    assertThat(apply(new Command.DeleteMetric("gpu")).kind()).isEqualTo(Outcome.Kind.DONE);
  }

  @Test
  void aRestoreLeavesAnEnrolledServerItsLabelsButMissesTheGaugeThatItHasLost() {
    apply(new Command.Announce("c1", "c:1", "c:2"));

    apply(new FleetChange.RestoreZone("z0", List.of(agent("z0-0", "former", "gpu"))));

    assertThat(members("sum(gpu{site='z0'})")).isEqualTo(1);
    assertThat(members("sum(load{site='z0'})")).isEqualTo(100);
  }

  @Test
  void aRestoreReplacesTheRecordOfAServerWithAnotherKey() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    Member live = agent("z0-0", "z0", "load");
    apply(
        new Enrol(
            "z0", List.of(new Member(live.id(), live.labels(), live.limits(), live.metrics(), 5))));
    Member old = agent("z0-0", "former", "load");
    Member saved = new Member(old.id(), old.labels(), old.limits(), old.metrics(), 7);

    for (int attempt = 0; attempt < 2; attempt++) {
      apply(new FleetChange.RestoreZone("z0", List.of(saved)));
      assertThat(catalog.rosters().member("z0-0")).isEqualTo(saved);
      assertThat(catalog.fleet().runs().of("z0-0")).isEqualTo(RunId.anyOf("z0-0"));
    }
  }

  @Test
  void onlyTheWindowsThatAClockHasCutShortArePutBack() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(start("cut short", ADMIN, "z0-0"));
    apply(start("ended since", ADMIN, "z0-1"));
    long untilUs = catalog.fleet().maintenance().firstEndUs();
    long trueUs = nowUs + 2 * BEAT_US;
    nowUs += 60 * MINUTE_US;
    apply(start("had its time", ADMIN, "z0-2"));
    nowUs += 2 * MINUTE_US;
    apply(new ExpireMaintenance(nowUs));
    apply(new FleetChange.EndMaintenance("ended since", ADMIN));
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    nowUs = trueUs;
    apply(new TimeChange.RescheduleRoster(catalog.rosters().latestStartUs(), List.of()));

    assertThat(catalog.fleet().maintenance().windows()).containsOnlyKeys("cut short");
    assertThat(catalog.fleet().maintenance().firstEndUs()).isEqualTo(untilUs);
    assertThat(members("sum(load)", untilUs - 1)).isEqualTo(999);
  }

  /** A coordinator names only the windows that end after the latest start. */
  @Test
  void aWindowThatAWrongClockStartedIsMovedEvenIfItEndsBeforeThatClocksLastChange() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    long trueUs = nowUs + 2 * BEAT_US;
    nowUs += 60 * MINUTE_US;
    apply(start("short", ADMIN, "z0-0"));
    nowUs += 2 * MINUTE_US;
    apply(start("later", ADMIN, "z0-1"));

    nowUs = trueUs;
    apply(new TimeChange.RescheduleRoster(catalog.rosters().latestStartUs(), List.of("later")));
    long fromUs = catalog.rosters().latestStartUs();

    assertThat(catalog.fleet().maintenance().windows().values())
        .extracting(window -> window.untilUs() - fromUs)
        .hasSize(2)
        .allMatch(lengthUs -> lengthUs >= MINUTE_US && lengthUs <= MINUTE_US + BEAT_US);
  }

  /** The commands are those of a cluster's only coordinator, whose clock falls back for a while. */
  @Test
  void aWindowThatAnOnlyClockEndsEarlyLetsItsSourcesCountAgain() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(start("w", ADMIN, "z0-0"));
    long trueUs = nowUs + 2 * BEAT_US;

    nowUs -= 60 * MINUTE_US;
    apply(new TimeChange.RescheduleRoster(catalog.rosters().latestStartUs(), List.of("w")));
    nowUs = trueUs;
    apply(new ExpireMaintenance(nowUs));

    assertThat(catalog.fleet().maintenance().windows()).isEmpty();
    assertThat(members("sum(load)", nowUs + 2 * BEAT_US)).isEqualTo(1_000);
  }

  @Test
  void aWindowRunsFromOneBeatToAnotherEvenIfItsEndIsCommittedLate() {
    long fromUs = apply(start("w", ADMIN, "z0-0")).effectiveUs();
    long untilUs = catalog.fleet().maintenance().firstEndUs();

    assertThat(untilUs - fromUs).isBetween(MINUTE_US, MINUTE_US + BEAT_US);
    assertThat(members("sum(load)", fromUs - 1)).isEqualTo(1_000);
    assertThat(members("sum(load)", fromUs)).isEqualTo(999);
    assertThat(rosterAt(untilUs - 1).hasExpiredAt(untilUs - 1)).isFalse();
    assertThat(rosterAt(untilUs).hasExpiredAt(untilUs)).isTrue();

    nowUs = untilUs + MINUTE_US;
    apply(new ExpireMaintenance(nowUs));
    assertThat(members("sum(load)", untilUs - 1)).isEqualTo(999);
    assertThat(members("sum(load)", untilUs)).isEqualTo(1_000);
  }

  @Test
  void aSourceIsOutUntilItsLastWindowEnds() {
    apply(start("one", ADMIN, "z0-0"));
    apply(new StartMaintenance("site", List.of(), Selector.parse("{site='z0'}"), MINUTE_US, ADMIN));
    assertThat(members("sum(load)")).isEqualTo(900);

    apply(new EndMaintenance("site", ADMIN));
    assertThat(members("sum(load)")).isEqualTo(999);
  }

  @Test
  void anExtendedWindowKeepsAServerThatWasRelabelledInIt() {
    var window =
        new StartMaintenance("site", List.of(), Selector.parse("{site='z0'}"), MINUTE_US, ADMIN);
    apply(window);
    apply(new Enrol("z0", List.of(agent("z0-0", "elsewhere", "load"))));

    apply(new FleetChange.ExtendMaintenance("site", 9 * MINUTE_US, ADMIN));

    assertThat(members("sum(load)")).isEqualTo(900);
  }

  @Test
  void aWindowIsExtendedOnlyByItsOwnerAndIsNeverShortened() {
    apply(start("w", "deploy", "z0-0"));
    Maintenance maintenance = catalog.fleet().maintenance();
    long firstEndUs = maintenance.firstEndUs();

    assertThat(apply(new FleetChange.ExtendMaintenance("v", MINUTE_US, ADMIN)).kind())
        .isEqualTo(Outcome.Kind.NOT_FOUND);
    assertThat(apply(new FleetChange.ExtendMaintenance("w", MINUTE_US, "other")).kind())
        .isEqualTo(Outcome.Kind.CONFLICT);
    assertThat(apply(new FleetChange.ExtendMaintenance("w", Long.MAX_VALUE, "deploy")).kind())
        .isEqualTo(Outcome.Kind.INVALID);
    apply(new FleetChange.ExtendMaintenance("w", 1, "deploy"));
    assertThat(maintenance.firstEndUs()).isEqualTo(firstEndUs);
    apply(new FleetChange.ExtendMaintenance("w", 30 * MINUTE_US, "deploy"));
    assertThat(maintenance.firstEndUs()).isGreaterThan(firstEndUs);
  }

  @Test
  void aRepeatedWindowReleasesAServerThatIsNoLongerDraining() {
    apply(
        new Enrol(
            "z0", List.of(agent("z0-0", "draining", "load"), agent("z0-1", "draining", "load"))));
    var window =
        new StartMaintenance("w", List.of(), Selector.parse("{site='draining'}"), MINUTE_US, ADMIN);
    apply(window);
    apply(new Enrol("z0", List.of(agent("z0-0", "z0", "load"))));

    apply(window);

    assertThat(members("sum(load)")).isEqualTo(999);
  }

  @Test
  void aLateExpiryDoesNotEndAnExtendedWindow() {
    apply(start("w", ADMIN, "z0-0"));
    long firstEndUs = catalog.fleet().maintenance().firstEndUs();
    nowUs += MINUTE_US / 2;
    apply(start("w", ADMIN, "z0-0"));
    apply(new ExpireMaintenance(firstEndUs));

    assertThat(members("sum(load)")).isEqualTo(999);
  }

  @Test
  void aMisspeltIdTakesNobodyOut() {
    assertThat(apply(start("w", ADMIN, "z0-0", "z0-O")).problem()).contains("z0-O");
    assertThat(members("sum(load)")).isEqualTo(1_000);
  }

  @Test
  void deployTokensTogetherAreLimitedAndChangeOnlyTheirOwnWindows() {
    assertThat(apply(start("a", "ci", ids("z0", 0, 25))).kind()).isEqualTo(Kind.DONE);
    assertThat(apply(start("b", "other", "z0-25")).problem()).contains("zone z0");
    for (String zone : List.of("z1", "z2", "z3")) {
      apply(start(zone, "ci", ids(zone, 0, 25)));
    }
    assertThat(apply(start("b", "ci", "z4-0")).problem()).contains("the fleet");
    assertThat(apply(new EndMaintenance("a", "other")).kind()).isEqualTo(Kind.CONFLICT);
    assertThat(apply(start("a", "other", "z0-0")).kind()).isEqualTo(Kind.CONFLICT);
    assertThat(
            apply(new StartMaintenance("a", List.of("z0-0"), null, 121 * MINUTE_US, "ci"))
                .problem())
        .contains("2 hours");
    assertThat(members("sum(load)")).isEqualTo(900);
  }

  @Test
  void aPartitionCannotTakeAZoneALittleAtATime() {
    for (String id : ids("z0", 0, 30)) {
      nowUs += 24 * 60 * MINUTE_US;
      apply(retireSilent(List.of(id)));
      restart();
    }
    assertThat(members("sum(load)")).isEqualTo(995);

    apply(new Enrol("z0", List.of(agent("z0-0", "z0", "load"))));
    assertThat(catalog.fleet().permittedRetirements(List.of("z0-5"))).hasSize(1);
    assertThat(catalog.fleet().permittedRetirements(ids("z0", 5, 7))).isEmpty();
    apply(new ConfirmRetirements());
    assertThat(catalog.fleet().permittedRetirements(ids("z0", 5, 7))).hasSize(2);
  }

  @Test
  void theFleetHasALimitOfItsOwn() {
    IntStream.range(0, 10).forEach(zone -> apply(retireSilent(ids("z" + zone, 0, 2))));

    assertThat(members("sum(load)")).isEqualTo(990);
  }

  @Test
  void silenceRetiresNobodyWhoIsExpectedOrInMaintenance() {
    apply(new Expect(List.of(listed("z0-0", "z0"))));
    apply(start("w", ADMIN, "z0-1"));

    assertThat(catalog.fleet().permittedRetirements(ids("z0", 0, 3))).containsExactly("z0-2");
  }

  @Test
  void anExpectedSourceIsAMemberUntilItsAgentSaysWhatItIs() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(new Expect(List.of(listed("new", "z1"), listed("z0-0", "z1"))));
    restart();
    assertThat(members("sum(load{site='z1'})")).isEqualTo(101);
    assertThat(members("sum(gpu)")).isOne();

    apply(new Enrol("z2", List.of(agent("new", "z2", "load"))));
    apply(new StopExpecting(List.of("new", "z0-0")));
    assertThat(members("sum(load)")).isEqualTo(1_001);
    assertThat(members("sum(load{site='z2'})")).isEqualTo(101);
    assertThat(members("sum(gpu)")).isZero();
  }

  @Test
  void anExpectedSourceThatIsRetiredStaysAMemberUntilItLeavesTheInventory() {
    apply(new Expect(List.of(listed("z0-0", "z0"))));
    apply(new Retire(List.of("z0-0")));
    assertThat(catalog.rosters().isEnrolled("z0-0")).isFalse();
    assertThat(members("sum(load{site='z0'})")).isEqualTo(100);

    apply(new StopExpecting(List.of("z0-0")));
    assertThat(members("sum(load{site='z0'})")).isEqualTo(99);
  }

  @Test
  void aRetiredSourceIsExpectedWhereTheInventorySaysAndNotWhereItsAgentDid() {
    apply(new Expect(List.of(listed("z0-0", "z1"))));
    restart();
    apply(new Retire(List.of("z0-0")));

    assertThat(members("sum(load{site='z1'})")).isEqualTo(101);
  }

  @Test
  void aLargeInventorySpreadsOverSeveralZones() {
    apply(new Expect(ids("x", 0, 2_500).stream().map(id -> listed(id, "x")).toList()));

    assertThat(catalog.rosters().latest().zones()).filteredOn(Zone::isOfUnenrolled).hasSize(3);
    assertThat(members("sum(load{site='x'})")).isEqualTo(2_500);
    assertThat(apply(new Enrol(Zone.NOT_ENROLLED, List.of())).kind()).isEqualTo(Kind.INVALID);
  }

  @Test
  void aSourceKeepsAMetricThatItsAgentDropsAndNeedNotApplyAgain() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(new Enrol("z0", List.of(agent("z0-0", "z0", "load", "gpu"))));
    Member restarted = agent("z0-0", "z0");
    apply(new Enrol("z0", List.of(restarted)));
    restart();

    assertThat(members("sum(gpu)")).isOne();
    assertThat(members("sum(load)")).isEqualTo(1_000);
    assertThat(requireNonNull(catalog.rosters().member("z0-0")).fingerprint())
        .isEqualTo(restarted.fingerprint());
  }

  @Test
  void aSourceOfAnOlderCatalogIsNoMemberForAGaugeThatItLacks() {
    restart();
    assertThat(members("sum(gpu)")).isZero();

    apply(new Command.Announce("c1", "c:1", "c:2"));
    restart();
    assertThat(members("sum(gpu)")).isZero();
  }

  @Test
  void maintenanceOutlastsASnapshotAndANewEnrolment() {
    apply(start("w", ADMIN, "z0-0"));
    restart();
    assertThat(members("sum(load)")).isEqualTo(999);

    apply(new Retire(List.of("z0-0")));
    apply(new Enrol("z1", List.of(agent("z0-0", "z1", "load"))));
    assertThat(members("sum(load)")).isEqualTo(999);
  }

  @Test
  void aRetiredSourceKeepsTheInventorysLabelsAndAsManyOfItsOwnAsFit() {
    TreeMap<String, String> labels = new TreeMap<>();
    ids("own", 0, 24).forEach(name -> labels.put(name.replace('-', '_'), "x"));
    apply(new Enrol("z0", List.of(new Member("full", labels))));
    apply(new Expect(List.of(listed("full", "ams"))));

    assertThat(apply(new Retire(List.of("full"))).kind()).isEqualTo(Kind.DONE);

    restart();
    assertThat(catalog.rosters().isEnrolled("full")).isFalse();
    assertThat(requireNonNull(catalog.rosters().member("full")).labels())
        .hasSize(24)
        .containsEntry("site", "ams");
  }

  @Test
  void aCommandThatThrowsIsRefused() {
    Command unknown = out -> {};

    assertThat(apply(unknown).kind()).isEqualTo(Kind.INVALID);
    assertThat(apply(new Retire(List.of("z0-0"))).kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void serversThatRetireInADeployStillCountAgainstTheirZonesLimit() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    int granted = 0;
    for (String id : ids("z0", 0, 40)) {
      if (apply(start(id, "deployer", id)).kind() == Kind.DONE) {
        granted++;
        apply(new Retire(List.of(id)));
        restart();
      }
    }

    assertThat(granted).isEqualTo(25);
    assertThat(apply(start("other", "deployer", ids("z1", 0, 25))).kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void serversThatRetiredBeforeTheirDeployCannotComeBackBeyondTheirZonesLimit() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    List<String> zone = ids("z0", 0, 100);
    apply(new Expect(zone.stream().map(id -> listed(id, "z0")).toList()));
    apply(new Expect(ids("x", 0, 400).stream().map(id -> listed(id, "x")).toList()));
    apply(new Retire(zone));
    assertThat(apply(start("w", "deployer", zone)).kind()).isEqualTo(Kind.DONE);
    apply(start("repair", ADMIN, "z0-99"));

    apply(new Enrol("z0", zone.stream().map(id -> agent(id, "z0", "load")).toList()));
    restart();

    assertThat(members("sum(load{site='z0'})")).isEqualTo(74);
  }

  @Test
  void theBoundOfAQueryThatNoLongerFitsCanStillBeChanged() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    apply(new Command.PutQuery("q", Query.parse("sum(load) within 1% every 900ms")));
    apply(new Command.Configure(new Settings(new Timetable(MINUTE_US), 0)));

    Query looser = Query.parse("sum(load) within 5% every 900ms");
    assertThat(apply(new Command.PutQuery("q", looser)).kind()).isEqualTo(Kind.DONE);
    assertThat(apply(new Command.PutQuery("new", looser)).kind()).isEqualTo(Kind.INVALID);
  }

  @Test
  void aRosterWithNoRoomForAnotherZoneRefusesAndChangesNothing() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    apply(new Expect(List.of(listed("z0-0", "z0"))));
    Catalog full = withEveryZoneOpen();
    Command load = new Expect(List.of(listed("z0-1", "z0"), listed("new", "z0")));
    Command retire = new Retire(List.of("z0-2", "z0-0"));

    assertThat(full.apply(new Request("", load), nowUs).kind()).isEqualTo(Kind.INVALID);
    assertThat(full.apply(new Request("", retire), nowUs).kind()).isEqualTo(Kind.INVALID);

    assertThat(full.fleet().inventory()).containsOnlyKeys("z0-0");
    assertThat(full.rosters().isEnrolled("z0-2")).isTrue();
  }

  @Test
  void aRestoreRefusesAnIdThatAnotherZoneHasEnrolled() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(new Enrol("z1", List.of(agent("cache", "z1", "load"))));

    Command restore = new FleetChange.RestoreZone("z0", List.of(agent("cache", "z0", "load")));

    assertThat(apply(restore).problem()).contains("cache", "z0", "z1");
    assertThat(requireNonNull(catalog.rosters().zoneOf("cache")).name()).isEqualTo("z1");

    apply(new Command.Retire(List.of("cache")));
    apply(restore);

    assertThat(members("sum(load{site='z0'})")).isEqualTo(101);
    assertThat(requireNonNull(catalog.rosters().zoneOf("cache")).name()).isEqualTo("z0");
  }

  @Test
  void aRestoreInAnEarlierLogIsReplayedAsItWasApplied() {
    apply(new Command.Announce("c1", "c:1", "c:2"));
    apply(new Enrol("z1", List.of(agent("cache", "z1", "load"))));

    apply(
        new FleetChange.RestoreSources(
            "z0", List.of(agent("cache", "z0", "load"), agent("z0-0", "former", "gpu"))));

    assertThat(members("sum(gpu{site='z0'})")).isEqualTo(1);
    assertThat(members("sum(load{site='z0'})")).isEqualTo(100);
  }

  private Catalog withEveryZoneOpen() {
    RosterEdit edit = new RosterEdit(catalog.rosters());
    IntStream.range(0, Roster.MAX_ZONES).forEach(number -> edit.open("empty" + number));
    catalog.rosters().commit(edit, Map.of(), new RosterHistory.Effect(99, 0, nowUs));
    return catalog;
  }

  private RetireSilent retireSilent(List<String> sources) {
    return new RetireSilent(sources.stream().map(catalog.fleet().runs()::of).toList(), nowUs);
  }

  private void restart() {
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
  }

  private Outcome apply(Command command) {
    return catalog.apply(new Request("", command), nowUs);
  }

  private int members(String expression) {
    return members(expression, Long.MAX_VALUE);
  }

  private int members(String expression, long instantUs) {
    Query query = Query.parse(expression + " within 1");
    return scanner.findMembers(query.expression().terms().get(0), rosterAt(instantUs)).members();
  }

  private Roster rosterAt(long instantUs) {
    return requireNonNull(catalog.rosters().at(instantUs));
  }

  /** Bug 5502. Garbage stands for work, since it does not depend on how busy the machine is. */
  @Test
  void aSmallWindowCostsTheSameBesideALargeOne() {
    apply(new Enrol("large", ids("large", 0, 10_000).stream().map(id -> agent(id, "l")).toList()));
    garbageOfADeploy();
    long alone = garbageOfADeploy();

    apply(start("region", ADMIN, ids("large", 0, 10_000)));

    assertThat(garbageOfADeploy()).isLessThan(2 * alone);
  }

  private long garbageOfADeploy() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (String id : ids("z0", 0, 20)) {
      assertThat(apply(start(id, "deployer", id)).kind()).isEqualTo(Outcome.Kind.DONE);
    }
    ids("z0", 0, 20).forEach(id -> apply(new EndMaintenance(id, "deployer")));
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static StartMaintenance start(String name, String owner, String... sources) {
    return start(name, owner, List.of(sources));
  }

  private static StartMaintenance start(String name, String owner, List<String> sources) {
    return new StartMaintenance(name, sources, null, MINUTE_US, owner);
  }

  private static List<String> ids(String zone, int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> zone + "-" + number).toList();
  }

  private static Member listed(String id, String site) {
    return new Member(id, new TreeMap<>(Map.of("site", site)));
  }

  private static Member agent(String id, String site, String... gauges) {
    return listed(id, site).withMetrics(MemberMetrics.of(List.of(gauges)));
  }

  /** Releases before version 10 stored such an entry with only the metrics of its last agent. */
  @Test
  void aStoredEntryOfARetiredServerThatIsExpectedMayHaveAnyMetric() {
    WireWriter out = new WireWriter();
    RosterCodec.write(
        Roster.EMPTY.withZone(1, 0, Zone.NOT_ENROLLED, List.of(agent("spare", "z0", "load"))), out);

    Roster stored =
        WireReader.decode(ByteBuffer.wrap(out.toBytes()), Integer.MAX_VALUE, RosterCodec::read);

    assertThat(stored.zones().get(0).members())
        .singleElement()
        .matches(spare -> spare.metrics().mayHave("gpu"));
  }
}
