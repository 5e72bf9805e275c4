package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Of two undescribed runs, one is not counted. A thousand zones are silent beside them. */
class MissingMembersOfSilentZonesTest {
  private static final int ZONES = 1_000;

  private final Zone runs = zoneOf("new", "s7");
  private final BitSet relabelled = BitSet.valueOf(new long[] {2});
  private int zonesListed;
  private final MissingMembers missing =
      MissingMembers.ofDisjoint(
          List.of(
              new MissingMembers(2, List.of(allOf(runs, Reason.NOT_ENROLLED))),
              MissingMembers.listedLater(
                  ZONES, () -> IntStream.range(0, ZONES).mapToObj(this::listZone))));

  @Test
  void theSilentAreCountedWithoutBeingListed() {
    MissingMembers counted = missing.notCounting(runs, relabelled).counted();

    assertThat(counted.count()).isEqualTo(ZONES + 1);
    assertThat(counted.reason()).isEqualTo(missing.reason());
    assertThat(zonesListed).isZero();
    assertThat(counted.sources()).hasSize(ZONES + 1);
  }

  @Test
  void onlyAsManyAreListedAsAnAnswerCanName() {
    assertThat(missing.notCounting(runs, relabelled).counted().names())
        .hasSize(MissingMembers.MAX_NAMES)
        .startsWith("new", "s0")
        .endsWith("s98");
    assertThat(zonesListed).isEqualTo(MissingMembers.MAX_NAMES);
  }

  @Test
  void aServerThatASilentZoneHasTooIsNotCountedElsewhere() {
    MissingMembers recounted = missing.withRepeats().notCounting(runs, relabelled);

    assertThat(recounted.countedElsewhere()).isZero();
    assertThat(recounted.counted().count()).isEqualTo(ZONES + 1);
  }

  private Part listZone(int number) {
    zonesListed++;
    return allOf(zoneOf("s" + number), Reason.ZONE_SILENT);
  }

  private static Part allOf(Zone zone, Reason reason) {
    return new Part(
        zone, Positions.of(zone.occupied()), reason, new Assumption("load", any -> Range.ALL));
  }

  private static Zone zoneOf(String... ids) {
    return Zone.ofUndescribed(
        Roster.EMPTY, Stream.of(ids).map(id -> new Member(id, new TreeMap<>())).toList());
  }
}
