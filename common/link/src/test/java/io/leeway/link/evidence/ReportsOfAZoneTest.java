package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Holds a zone's last reports against a plain map, with ids whose hashes collide. */
class ReportsOfAZoneTest {
  private static final List<String> IDS =
      List.of("AaAa", "AaBB", "BBAa", "BBBB", "s1", "s2", "s3", "a-long-name-that-overflows");

  private final Random random = new Random(1);

  @Test
  void changesLeaveTheLatestReportOfEachServer() {
    LastReports reports = LastReports.NONE;
    Map<String, LastReport> expected = new HashMap<>();
    for (int round = 0; round < 2_000; round++) {
      List<String> withdrawn = someIds();
      List<LastReport> told =
          someIds().stream()
              .map(
                  id ->
                      random.nextBoolean()
                          ? LastReport.pending(id)
                          : LastReport.of(id, new TreeMap<>(Map.of(1L, LastValue.NOTHING))))
              .toList();
      withdrawn.forEach(expected::remove);
      told.forEach(report -> expected.put(report.server(), report));

      LastReports before = reports;
      reports = before.with(new LastReports.Changes(told, withdrawn), Long.MAX_VALUE);

      assertThat(before.with(reports.changesSince(before), Long.MAX_VALUE).all())
          .containsExactlyElementsOf(reports.all());
      assertThat(reports.notKeptBy(before))
          .hasSize((int) told.stream().map(LastReport::server).distinct().count());

      assertThat(reports.all()).containsExactlyInAnyOrderElementsOf(expected.values());
      assertThat(reports.weight())
          .isEqualTo(expected.values().stream().mapToLong(LastReport::weight).sum());
      for (String id : IDS) {
        assertThat(reports.of(id)).isSameAs(expected.get(id));
      }
    }
  }

  private List<String> someIds() {
    return random.ints(random.nextInt(5), 0, IDS.size()).mapToObj(IDS::get).toList();
  }
}
