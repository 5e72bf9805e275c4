package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportPacerTest {
  private static final int ZONES = 7;

  private final ReportPacer pacer = new ReportPacer();
  private final Map<Integer, LastReports> atOwner = new HashMap<>();
  private final Map<Integer, LastReports> atPeer = new HashMap<>();

  @Test
  void aCrowdsReportsArePendingUntilTheirTurn() {
    loseZones();
    assertThat(reportsAtPeer()).hasSize(100 * ZONES).filteredOn(LastReport::hasValues).hasSize(200);
    assertThat(reportsAtPeer()).allMatch(report -> report.hasValues() || report.isPending());

    closeBeats(1);
    assertThat(reportsAtPeer()).filteredOn(LastReport::hasValues).hasSizeBetween(400, 450);

    closeBeats(2);
    assertPeerHasAll();
  }

  @Test
  void aLoneServersReportDoesNotWaitForACrowd() {
    loseZones();
    closeBeats(1);

    lose(ZONES, 1, 1);

    assertThat(reportsOf(atPeer, ZONES).all()).containsExactly(report(0, 1));
  }

  @Test
  void anOutdatedReportIsTakenBackEvenIfItsSuccessorMustWait() {
    loseZones();

    lose(0, 100, 2);
    assertThat(reportsOf(atPeer, 0).all()).hasSize(100).allMatch(LastReport::isPending);

    closeBeats(3);
    assertPeerHasAll();
  }

  @Test
  void aServerThatReturnsBeforeItsTurnHasNoReport() {
    loseZones();

    change(ZONES - 1, new LastReports.Changes(List.of(), List.of("s7")));
    closeBeats(3);

    assertThat(reportsOf(atPeer, ZONES - 1).of("s7")).isNull();
    assertPeerHasAll();
  }

  private void assertPeerHasAll() {
    assertThat(pacer.isDone()).isTrue();
    atOwner.forEach(
        (zone, reports) ->
            assertThat(reports.changesSince(reportsOf(atPeer, zone)).isEmpty()).isTrue());
  }

  private List<LastReport> reportsAtPeer() {
    return atPeer.values().stream().flatMap(reports -> reports.all().stream()).toList();
  }

  private void loseZones() {
    IntStream.range(0, ZONES).forEach(zone -> lose(zone, 100, 1));
  }

  private void lose(int zone, int servers, long instantUs) {
    List<LastReport> told =
        IntStream.range(0, servers).mapToObj(n -> report(n, instantUs)).toList();
    change(zone, new LastReports.Changes(told, List.of()));
  }

  private void change(int zone, LastReports.Changes changes) {
    atOwner.put(zone, reportsOf(atOwner, zone).with(changes, Long.MAX_VALUE));
    deliver(pacer.pace(zone, changes));
  }

  private void closeBeats(int beats) {
    IntStream.range(0, beats).forEach(beat -> pacer.takeDue(atOwner).forEach(this::deliver));
  }

  private void deliver(ReportChanges news) {
    atPeer.put(news.zone(), reportsOf(atPeer, news.zone()).with(news.changes(), Long.MAX_VALUE));
  }

  private static LastReports reportsOf(Map<Integer, LastReports> byZone, int zone) {
    return byZone.getOrDefault(zone, LastReports.NONE);
  }

  /** It takes about 10 kB. */
  private static LastReport report(int server, long instantUs) {
    List<KeyedValue> values =
        IntStream.range(100, 200)
            .mapToObj(n -> KeyedValue.of(Key.of("k".repeat(80) + n), n, n))
            .toList();
    return LastReport.of(
        "s" + server, new TreeMap<>(Map.of(7L, new LastValue(instantUs, 1, values))));
  }
}
