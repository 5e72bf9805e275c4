package io.leeway.catalog.old;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Converter;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Covers the rules of old releases that no stored log reaches. */
class OldCatalogTest {
  private static final int PUT = 1;
  private static final int DECLARE = 3;
  private static final int ENROL = 4;
  private static final int RETIRE = 5;
  private static final int ACTIVATE = 8;
  private static final int START_MAINTENANCE = 30;
  private static final int SETTLE_ROSTER = 85;
  private static final int ANNOUNCE = 7;
  private static final int EXPECT = 36;
  private static final int TURN_AWAY = 101;
  private static final int AS_OWNER = 102;

  private final OldCatalog catalog = new OldCatalog();
  private int version = 1;

  /** In the first release, {@code instance} was a label like any other. Now it is the id. */
  @Test
  void aPutOfTheFirstReleaseIsJudgedByItsOwnRules() {
    declare("m");
    enrol("a", 1_200, 2, "m");
    enrol("b", 1_200, 1_200, "m");

    put("accepted", "max(m{site='a'}) by (instance) > 90");
    put("refused", "max(m{site='b'}) by (instance) > 90");

    assertThat(catalog.queries().all()).map(OldQuery::id).containsExactly("accepted");
  }

  @Test
  void serversOfVersion5WithoutAGaugeDoNotCountAgainstTheGroupsOfAPut() {
    announce(5);
    declare("gpu");
    enrol("a", 1_200, 1, "load");
    enrol("b", 10, 1, "gpu");

    put("accepted", "max(gpu) by (instance) > 90");

    assertThat(catalog.queries().all()).map(OldQuery::id).containsExactly("accepted");
  }

  @Test
  void aFormerOwnersRetirementIsVoidOnceTheNextOwnerHasWritten() {
    announce(6);
    enrol("a", 3, 1, "m");
    commit(ACTIVATE, out -> out.text("c"));

    retireAsOwner("a0", 2);
    retireAsOwner("a1", 1);

    assertThat(catalog.fleet().enrolled().get("a")).map(OldSource::id).containsExactly("a1", "a2");
  }

  @Test
  void theStandInForRefusedLabelsBecomesItsServerAgain() {
    announce(6);
    declare("m");
    enrol("a", 1, 1, "m");

    commit(
        ENROL,
        out ->
            writeSource(
                    "a0@a~relabelled", Map.of("rack", "new"), "other", out.text("a").unsigned(1))
                .signed(0));

    assertThat(Converter.membersOf(requireNonNull(catalog.fleet().enrolled().get("a"))))
        .singleElement()
        .satisfies(
            member -> {
              assertThat(member.id()).isEqualTo("a0");
              assertThat(member.labels()).isEqualTo(Map.of("rack", "new"));
              assertThat(member.metrics().names()).containsExactly("m", "other");
            });
  }

  @Test
  void aSnapshotFromBeforeTheInventorysLabelsWereKeptHasTheRostersLabels() {
    version = 5;
    WireWriter out =
        new WireWriter().octet(version).unsigned(1).unsigned(2_000_000).unsigned(0).float64(1);
    out.signed(0)
        .unsigned(1)
        .unsigned(0)
        .unsigned(1)
        .unsigned(0)
        .text("(not enrolled)")
        .unsigned(1)
        .unsigned(1);
    writeSource("s", Map.of("site", "a"), "m", out);
    // Ten parts are empty, from the zone's maintenance to the automatic retirements.
    IntStream.range(0, 10).forEach(part -> out.unsigned(0));
    out.texts(List.of("s")).unsigned(0).unsigned(version);

    assertThat(OldCatalog.fromSnapshot(out.toBytes()).fleet().inventory())
        .singleElement()
        .satisfies(source -> assertThat(source.labels()).isEqualTo(Map.of("site", "a")));
  }

  @Test
  void aQueryOfOneServersSeriesPollsOnlyThatServer() {
    announce(6);
    declare("m");
    enrol("a", 1_500, 1, "m");

    put("accepted", "sum(m{id='a1'}) within 5% every 200ms series ()");
    put("refused", "sum(m{id='a1'}) within 5% every 200ms series (id)");

    assertThat(catalog.queries().all()).map(OldQuery::id).containsExactly("accepted");
  }

  @Test
  void aRetirementUnderATenureThatIsNotTheZonesIsVoid() {
    announce(6);
    enrol("a", 2, 1, "m");

    retireAsOwner("a0", 7);

    assertThat(catalog.fleet().enrolled().get("a")).map(OldSource::id).containsExactly("a0", "a1");
  }

  @Test
  void aFormerOwnersRetirementIsVoidBeforeTheNextOwnerHasWritten() {
    announce(6);
    enrol("a", 2, 1, "m");
    commit(ACTIVATE, out -> out.text("c"));

    retireAsOwner("a0", 1);

    assertThat(catalog.fleet().enrolled().get("a")).map(OldSource::id).containsExactly("a0", "a1");
  }

  @Test
  void aWindowCountsFromTheStartOfARosterThatWasSettledLate() {
    announce(6);
    enrol("a", 1, 1, "m");
    commit(SETTLE_ROSTER, out -> out.unsigned(2).signed(10_000_000));

    commit(
        START_MAINTENANCE,
        out -> out.text("w").texts(List.of("a0")).flag(false).signed(60_000_000).text(""));

    assertThat(catalog.windows().all())
        .singleElement()
        .matches(window -> window.untilUs() > 70_000_000);
  }

  @Test
  void aFormerOwnersRetirementIsVoidBesideAFullZone() {
    announce(6);
    enrol("a", 20_001, 1, "m");
    commit(ACTIVATE, out -> out.text("c"));
    commit(TURN_AWAY, out -> writeSource("late", Map.of(), "m", out.text("a").unsigned(1)));

    retireAsOwner("a0", 1);

    assertThat(catalog.fleet().sizes()).containsExactly(20_000, 2);
  }

  @Test
  void soIsOneBesideManyServersThatHaveNotEnrolled() {
    announce(6);
    enrol("a", 2, 1, "m");
    commit(
        EXPECT,
        out -> {
          out.unsigned(1_001);
          IntStream.range(0, 1_001).forEach(n -> writeSource("e" + n, Map.of(), "m", out));
        });
    commit(ACTIVATE, out -> out.text("c"));

    retireAsOwner("a0", 1);

    assertThat(catalog.fleet().sizes()).containsExactly(2, 1_000, 1);
  }

  @Test
  void aSelectorThatCostTooMuchStaysRefused() {
    announce(6);
    enrol("a", 10_000, 1, "m");
    String selector = "{id=~'(a1|" + "x".repeat(300) + ")'}";

    for (String window : List.of(selector, "{id=~'(a1|a2)'}")) {
      String name = window.equals(selector) ? "refused" : "accepted";
      commit(
          START_MAINTENANCE,
          out ->
              out.text(name).texts(List.of()).flag(true).text(window).signed(60_000_000).text(""));
    }

    assertThat(catalog.windows().all()).map(OldWindows.Window::name).containsExactly("accepted");
  }

  private void announce(int newest) {
    version = newest;
    commit(ANNOUNCE, out -> out.text("c").text("c:1").text("c:2").unsigned(newest));
  }

  private void declare(String metric) {
    commit(DECLARE, out -> out.text(metric).text("").float64(0).float64(100).float64(1));
  }

  private void put(String id, String query) {
    commit(
        PUT,
        out -> {
          out.text(id).text(query).text("");
          if (version >= 5) {
            out.unsigned(0).unsigned(0);
          }
        });
  }

  private void retireAsOwner(String source, long tenure) {
    commit(
        AS_OWNER,
        out ->
            out.unsigned(1)
                .unsigned(0)
                .unsigned(tenure)
                .octet(RETIRE)
                .texts(List.of(source))
                .signed(0));
  }

  private void enrol(String zone, int servers, int instances, String gauge) {
    commit(
        ENROL,
        out -> {
          out.text(zone).unsigned(servers);
          for (int n = 0; n < servers; n++) {
            writeSource(
                zone + n, Map.of("site", zone, "instance", "i" + n % instances), gauge, out);
          }
          if (version >= 6) {
            out.signed(0);
          }
        });
  }

  private WireWriter writeSource(
      String id, Map<String, String> labels, String gauge, WireWriter out) {
    out.text(id).labels(new TreeMap<>(labels));
    if (version >= 5) {
      out.unsigned(0).flag(false).texts(List.of(gauge)).unsigned(0);
    }
    return version >= 6 ? out.unsigned(0).unsigned(0) : out;
  }

  private void commit(int tag, Consumer<WireWriter> fields) {
    WireWriter entry = new WireWriter().fixed64(0).signed(0).unsigned(1).text("").octet(version);
    if (version >= 6) {
      entry.octet(0).unsigned(0).text("").flag(false);
    }
    fields.accept(entry.octet(tag));
    catalog.apply(entry.toBytes());
  }
}
