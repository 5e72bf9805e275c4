package io.leeway.server.redundancy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.zookeeper.MemberHealth;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.Duty;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.coordinator.survey.Survey;
import io.leeway.protocol.seal.Expiry;
import io.leeway.server.redundancy.ProcessStatus.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedundancyRulesTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final List<MemberHealth> CATALOG = catalog("up up up");
  private static final List<Survey.Coordinator> PAIR = List.of(replying("c1"), replying("c2"));

  @ParameterizedTest
  @CsvSource({
    "up up up, m1 m2 m3",
    "down up up, m1",
    "down down up, ''",
    "down up up up up, m1",
    "up up, ''",
    "up, ''"
  })
  void aCatalogMemberIsSafeOnlyWhileAllTheOthersServe(String states, String expected) {
    assertThat(safe(judge(catalog(states), PAIR), Role.CATALOG)).isEqualTo(expected);
  }

  /** Bug 5451. */
  @Test
  void noMemberIsSafeWhileTheCoordinatorSeesOnlySome() {
    Redundancy found = judge(catalog("up up up down down").subList(0, 3), PAIR);

    assertThat(safe(found, Role.CATALOG)).isEmpty();
    assertThat(found.problems()).singleElement().asString().contains("has 5 members");
  }

  /** Bug 5456. */
  @Test
  void aCoordinatorIsNotSafeWhileAZoneReachesNoOther() {
    List<RelayReport> relays = List.of(relay("a", Duty.ACTIVE), relay("b", Duty.STANDBY));
    Redundancy found =
        judge(CATALOG, PAIR, new Survey.Zone("ams", 1, true, List.of(), relays, "c1"));

    assertThat(safe(found, Role.COORDINATOR)).isEqualTo("c2");
    assertThat(found.warnings()).singleElement().asString().contains("no coordinator but c1");
  }

  /** Bug 5114. */
  @Test
  void noCoordinatorIsSafeWhileALostDisksHistoryIsBeingCopiedAgain() {
    SurveyReply copying =
        new SurveyReply(1, true, List.of(), List.of(), List.of(), List.of(), List.of(), true);
    Survey.Coordinator c2 = new Survey.Coordinator(entry("c2"), true, copying);

    assertThat(safe(judge(CATALOG, List.of(replying("c1"), c2)), Role.COORDINATOR)).isEmpty();
  }

  @Test
  void aSingleHostIsWarnedAndHasNoProblem() {
    Redundancy found =
        judge(
            catalog("up"), List.of(replying("c1")), zone(List.of("c1"), relay("c1", Duty.ACTIVE)));

    assertThat(found.problems()).isEmpty();
    assertThat(found.warnings()).hasSize(3);
    assertThat(found.processes()).hasSize(3).allMatch(process -> process.obstacle() != null);
  }

  @Test
  void aRelayIsNotSafeUntilItsPartnerHasStarted() {
    Redundancy found =
        judge(
            CATALOG,
            PAIR,
            zone(List.of("a", "b"), relay("a", Duty.ACTIVE), relay("b", Duty.STARTING)));

    assertThat(safe(found, Role.RELAY)).isEqualTo("ams/b");
  }

  @Test
  void whatACoordinatorDidNotReportIsNotSafe() {
    Survey.Coordinator silent = new Survey.Coordinator(entry("c2"), true, null);
    Redundancy found =
        judge(
            CATALOG,
            List.of(replying("c1"), silent),
            new Survey.Zone("ams", 1, true, List.of("a", "b"), null, null));

    assertThat(safe(found, Role.RELAY)).isEmpty();
    assertThat(safe(found, Role.COORDINATOR)).isEqualTo("c2");
    assertThat(found.problems())
        .containsExactly(
            "coordinator c2 is in an unknown state",
            "the owner of zone ams did not report its relays");
  }

  @Test
  void aCoordinatorThatIsNotHealthyCallsNothingSafe() {
    Survey.Coordinator self =
        new Survey.Coordinator(
            entry("c1"),
            true,
            new SurveyReply(
                1, false, List.of(), List.of(), List.of(), List.of(), List.of(), false));

    assertThat(judge(CATALOG, List.of(self, replying("c2"))).processes())
        .allMatch(process -> process.obstacle() != null);
  }

  @Test
  void aCoordinatorIsNotSafeIfItRunsAZonesOnlyRelayOrTheOthersAreDraining() {
    CoordinatorEntry draining = new CoordinatorEntry("c2", "", "", true, true, 0);
    List<Survey.Coordinator> oneDraining =
        List.of(replying("c1"), new Survey.Coordinator(draining, true, replying("c2").reply()));

    assertThat(
            safe(judge(CATALOG, PAIR, zone(List.of(), relay("c1", Duty.ACTIVE))), Role.COORDINATOR))
        .isEqualTo("c2");
    assertThat(safe(judge(CATALOG, oneDraining), Role.COORDINATOR)).isEqualTo("c2");
  }

  @Test
  void theRelaysOfAZoneWithNoSourcesAreNotMissed() {
    assertThat(
            judge(
                    CATALOG,
                    PAIR,
                    new Survey.Zone("ams", 0, true, List.of("a", "b"), List.of(), null))
                .problems())
        .isEmpty();
  }

  @Test
  void aKeyIsAWarningBeforeItExpiresAndAProblemAfter() {
    List<Expiry> keys =
        List.of(
            new Expiry(Expiry.Key.AUTHORITY, NOW.plus(Duration.ofDays(31))),
            new Expiry(Expiry.Key.CERTIFICATE, NOW.plus(Duration.ofDays(29))),
            new Expiry(Expiry.Key.ZONE_KEY, NOW));
    Redundancy found =
        judge(
            CATALOG,
            PAIR,
            zone(List.of(), new RelayReport("a", Duty.ACTIVE, keys, 0), relay("b", Duty.STANDBY)));

    assertThat(found.warnings())
        .containsExactly("the certificate of relay ams/a expires at 2030-01-30T00:00:00Z");
    assertThat(found.problems())
        .containsExactly("the zone key of relay ams/a expired at 2030-01-01T00:00:00Z");
  }

  @Test
  void aFarZoneWithoutAClockIsNamedWithTheRemedy() {
    RelayReport unsure = new RelayReport("a", Duty.ACTIVE, List.of(), 180_000);

    assertThat(judge(CATALOG, PAIR, zone(List.of(), unsure, relay("b", Duty.STANDBY))).warnings())
        .singleElement()
        .asString()
        .contains("zone ams", "180 ms", "chronyd");
  }

  @Test
  void aZoneWithKeysAndNoPinsIsNamed() {
    List<Expiry> keys = List.of(new Expiry(Expiry.Key.CERTIFICATE, Instant.MAX));
    List<RelayReport> secure =
        List.of(new RelayReport("a", Duty.ACTIVE, keys, 0), relay("b", Duty.STANDBY));
    List<RelayReport> insecure = List.of(relay("a", Duty.ACTIVE), relay("b", Duty.STANDBY));

    Redundancy found =
        judge(
            CATALOG,
            PAIR,
            new Survey.Zone("ams", 1, true, List.of(), secure, null),
            new Survey.Zone("fra", 1, false, List.of(), secure, null),
            new Survey.Zone("lab", 1, false, List.of(), insecure, null));

    assertThat(found.warnings()).singleElement().asString().contains("zone fra has no pins");
  }

  private static Redundancy judge(
      List<MemberHealth> catalog, List<Survey.Coordinator> coordinators, Survey.Zone... zones) {
    return Redundancy.of(catalog, new Survey("c1", coordinators, List.of(zones), List.of()), NOW);
  }

  private static String safe(Redundancy found, Role role) {
    return found.processes().stream()
        .filter(process -> process.role() == role && process.obstacle() == null)
        .map(ProcessStatus::name)
        .collect(joining(" "));
  }

  private static List<MemberHealth> catalog(String states) {
    String[] words = states.split(" ", -1);
    return IntStream.range(0, words.length)
        .mapToObj(
            i ->
                new MemberHealth(
                    "m" + (i + 1), words[i].equals("up"), false, List.of(), words.length))
        .toList();
  }

  private static Survey.Coordinator replying(String id) {
    return new Survey.Coordinator(
        entry(id),
        true,
        new SurveyReply(1, true, List.of(), List.of(), List.of(), List.of(), List.of(), false));
  }

  private static CoordinatorEntry entry(String id) {
    return new CoordinatorEntry(id, "", "", true, false, 0);
  }

  private static Survey.Zone zone(List<String> known, RelayReport... connected) {
    return new Survey.Zone("ams", 1, true, known, List.of(connected), null);
  }

  private static RelayReport relay(String id, Duty duty) {
    return new RelayReport(id, duty, List.of(), 0);
  }
}
