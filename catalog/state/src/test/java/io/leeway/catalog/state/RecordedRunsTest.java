package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Claims are committed late, twice and in any order. */
class RecordedRunsTest {
  private static final long SECOND_US = 1_000_000;

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);
  private long nowUs = 1_000 * SECOND_US;
  private final RunClaim first = start(inPool("p", "load"), 1, 1);

  RecordedRunsTest() {
    apply(new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)));
    apply(new Command.Enrol("z", List.of()));
    apply(new Command.Enrol("other", List.of()));
    record(first);
  }

  @Test
  void aRestartWithTheSameDescriptionMakesNoNewRoster() {
    long version = catalog.rosters().latest().version();

    record(start(first.member(), 2, 1));

    assertThat(recorded()).isEqualTo(2);
    assertThat(catalog.rosters().latest().version()).isEqualTo(version);
  }

  @Test
  void aRunIsKnownToBeOfARestoredIdUntilItEnds() {
    apply(new FleetChange.RestoreZone("z", List.of(first.member())));
    assertThat(catalog.fleet().runs().isRestored("s")).isTrue();

    record(start(first.member(), 2, 1));

    assertThat(catalog.fleet().runs().isRestored("s")).isFalse();
  }

  @Test
  void aLateGoodbyeLeavesTheSuccessor() {
    RunClaim goodbye = goodbyeOf(first);
    record(start(first.member(), 2, 1));

    record(goodbye);

    assertThat(recorded()).isEqualTo(2);
  }

  @Test
  void aRepeatedClaimUndoesNeitherAGoodbyeNorARelabelling() {
    RunClaim second = start(inPool("q"), 2, 1);
    record(second);
    record(first);
    assertThat(recorded()).isEqualTo(2);

    record(goodbyeOf(second));
    record(first);
    record(second);

    assertThat(catalog.rosters().isEnrolled("s")).isFalse();
  }

  @Test
  void aTwinCanNeitherTakeNorEndTheRecord() {
    RunClaim twin = start(inPool("q"), 2, 2);

    record(twin);
    record(goodbyeOf(twin));

    assertThat(recorded()).isOne();
  }

  @Test
  void norCanAnotherKeyOrZoneThatNamesTheRun() {
    Member own = first.member();
    RunClaim thief = start(new Member("s", own.labels(), own.limits(), own.metrics(), 8), 2, 1);

    record(thief);
    record(goodbyeOf(thief));
    apply(new FleetChange.RecordRuns("other", List.of(start(own, 3, 1))));
    apply(new FleetChange.RecordRuns("other", List.of(goodbyeOf(first))));

    assertThat(recorded()).isOne();
  }

  @Test
  void aSuccessorInheritsTheGaugesThroughARefusalOfItsLabels() {
    apply(new FleetChange.PinZone("z", new Pins(new TreeMap<>(Map.of("pool", List.of("q"))))));

    record(start(inPool("forbidden"), 2, 1));
    assertThat(catalog.rosters().member("s")).isEqualTo(first.member());
    record(start(inPool("q"), 3, 1));

    assertThat(recorded()).isEqualTo(3);
    assertThat(requireNonNull(catalog.rosters().member("s")).metrics().former())
        .containsExactly("load");
  }

  @Test
  void aRetiredRunEnrolsAgainOnlyIfItIsHeardAfterwards() {
    RunClaim before = start(first.member(), 1, 1);
    apply(new Command.Retire(List.of("s")));

    record(before);
    assertThat(catalog.rosters().isEnrolled("s")).isFalse();
    record(start(first.member(), 1, 1));
    assertThat(recorded()).isOne();
  }

  @Test
  void aLateRetirementForSilenceLeavesTheSuccessor() {
    apply(new Command.Enrol("z", List.of(new Member("neighbour", new TreeMap<>()))));
    Command retirement = new FleetChange.RetireSilent(List.of(first.run()), nowUs);
    record(start(first.member(), 2, 1));

    apply(retirement);

    assertThat(recorded()).isEqualTo(2);
  }

  private RunClaim start(Member member, long number, long replaces) {
    return new RunClaim(member, number, replaces, nowUs - 1, false);
  }

  private static RunClaim goodbyeOf(RunClaim run) {
    return new RunClaim(run.member(), run.number(), run.replaces(), run.heardUs(), true);
  }

  private static Member inPool(String pool, String... gauges) {
    return new Member("s", new TreeMap<>(Map.of("pool", pool)))
        .withMetrics(MemberMetrics.of(List.of(gauges)));
  }

  private long recorded() {
    return catalog.fleet().runs().of("s").number();
  }

  private void record(RunClaim claim) {
    apply(new FleetChange.RecordRuns("z", List.of(claim)));
  }

  /** Applies a command, and starts again from a snapshot. */
  private void apply(Command command) {
    catalog.apply(new Request("", command), nowUs);
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    nowUs += 5 * SECOND_US;
  }
}
