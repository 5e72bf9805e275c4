package io.leeway.coordinator;

import static io.leeway.coordinator.LargeCatalog.timeUs;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Starts a coordinator on a large catalog, changes its roster, and prints the processor time that
 * each step takes of its thread.
 *
 * <p>{@code -Dlarge.sources} sets the size. {@code -Dlarge.snapshot} names a file that keeps the
 * catalog, so that a second run starts with no code compiled.
 */
class LargeCatalogTest {
  private static final int SOURCES = Integer.getInteger("large.sources", 24_000);
  private static final long START_US = 1_799_999_000_000_000L;
  private static final long BEAT_US = 1_800_000;
  private static final long HEAP_BYTES = 16L << 30;

  private static byte[] snapshot = {};

  @BeforeAll
  static void makeSnapshot() throws IOException {
    String kept = System.getProperty("large.snapshot");
    if (kept != null && Files.exists(Path.of(kept))) {
      snapshot = Files.readAllBytes(Path.of(kept));
      return;
    }
    LargeCatalog writer = new LargeCatalog(SOURCES, START_US);
    writer.fill();
    snapshot = writer.catalog().toSnapshot();
    if (kept != null) {
      Files.write(Path.of(kept), snapshot);
    }
  }

  @Test
  void aStartTakesManyTurnsAndConfirmsNothingUntilEveryQueryIsKnown() {
    Coordinator coordinator = CoordinatorFixture.unstarted(HEAP_BYTES).coordinator;
    CoordinatorApi api = coordinator.coordinatorApi();
    String last = "q" + (SOURCES / LargeCatalog.SOURCES_PER_QUERY - 1);
    List<Boolean> confirmed = new ArrayList<>();
    api.whenCurrent(confirmed::add);
    coordinator.poll();
    CatalogLog.Listener listener = coordinator.logListener();

    long beganAtNs = System.nanoTime();
    LongSummaryStatistics turns = new LongSummaryStatistics();
    turns.accept(timeUs(listener.prepare(1, snapshot)));
    long readMs = (System.nanoTime() - beganAtNs) / 1_000_000;
    listener.onCurrent(1);
    while (confirmed.isEmpty()) {
      turns.accept(timeUs(coordinator::poll));
    }
    System.out.printf(
        "read after %d ms and loaded after %d ms; turns in us: %s%n",
        readMs, (System.nanoTime() - beganAtNs) / 1_000_000, turns);

    assertThat(confirmed).containsExactly(true);
    assertThat(api.surveyFilters(last)).isPresent();
    assertThat(turns.getCount()).isGreaterThan(5);
  }

  @Test
  void theFirstQueriesOfAFleetFindTheirMembers() {
    LargeCatalog writer = new LargeCatalog(SOURCES, START_US);
    writer.enrol();

    long beganAtNs = System.nanoTime();
    writer.putQueries(30);
    Roster roster = writer.catalog().rosters().latest();
    Map<Term, Integer> found = new HashMap<>();
    writer.catalog().queries().values().stream()
        .flatMap(standing -> standing.query().expression().terms().stream())
        .forEach(term -> found.put(term, writer.scanner().findMembers(term, roster).members()));
    System.out.printf("first queries: %d ms%n", (System.nanoTime() - beganAtNs) / 1_000_000);

    found.forEach((term, members) -> assertThat(members).isEqualTo(countMembers(term, roster)));
  }

  @Test
  void everyTermFollowsAFleetOfWhichAHundredthIsReplacedEachMinute() {
    LargeCatalog writer = new LargeCatalog(SOURCES, START_US);
    writer.restore(snapshot);
    QueryBudget budget =
        new QueryBudget(new Capacity(HEAP_BYTES, 15), writer.scanner(), Progress.IGNORED);
    TermRegistry registry = new TermRegistry(budget, writer.scanner());
    registry.admit(writer.catalog().rosters().latest());
    writer.catalog().queries().values().forEach(one -> registry.findMembers(registry.put(one)));

    LongSummaryStatistics entries = writer.entriesUs();
    for (int beat = 1; beat <= 40; beat++) {
      Roster last = writer.catalog().rosters().latest();
      long beforeUs = entries.getSum();
      writer.replace(SOURCES * 3 / 10_000, START_US + beat * BEAT_US);
      Roster roster = writer.catalog().rosters().latest();
      long followingUs =
          timeUs(() -> registry.admit(roster))
              + timeUs(() -> registry.keepOnly(List.of(last, roster)));
      System.out.printf(
          "beat %d: %d us in the catalog, %d us in the queries%n",
          beat, entries.getSum() - beforeUs, followingUs);
    }
    System.out.println("entries that began a snapshot, in us: " + writer.snapshotsUs());

    Roster roster = writer.catalog().rosters().latest();
    assertThat(registry.terms().stream().limit(100))
        .allSatisfy(
            live ->
                assertThat(live.membership().resolve(roster).members())
                    .isEqualTo(countMembers(live.term(), roster))
                    .isEqualTo(writer.scanner().findMembers(live.term(), roster).members()));
  }

  private static long countMembers(Term term, Roster roster) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(member -> member.isMemberOf(term))
        .count();
  }

  private static long timeUs(Runnable work) {
    long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs) / 1_000;
  }
}
