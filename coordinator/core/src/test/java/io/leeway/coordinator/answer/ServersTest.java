package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServersTest {
  private static final int ZONES = 3;
  private static final int SLOTS = 200;

  private final Random random = new Random(1);

  @Test
  void combinesAsSetsDo() {
    for (int trial = 0; trial < 300; trial++) {
      BitSet one = draw();
      BitSet other = draw();
      BitSet either = (BitSet) one.clone();
      either.or(other);
      BitSet both = (BitSet) one.clone();
      both.and(other);
      BitSet only = (BitSet) one.clone();
      only.andNot(other);

      assertHasJust(serversOf(one).with(serversOf(other)), either);
      assertHasJust(serversOf(one).within(serversOf(other)), both);
      assertHasJust(serversOf(one).without(serversOf(other)), only);
    }
  }

  @Test
  void missingMembersGiveTheirServersByReason() {
    MissingMembers missing =
        MissingMembers.ofDisjoint(
            List.of(
                new MissingMembers(1, List.of(partOf(0, Positions.only(70), Reason.WARMING_UP))),
                MissingMembers.listedLater(
                    1, () -> List.of(partOf(1, Positions.only(70), Reason.ZONE_SILENT)).stream())));

    assertThat(missing.servers().count()).isEqualTo(2);
    assertThat(missing.servers(Reason.WARMING_UP).count()).isEqualTo(1);
    assertThat(missing.servers(Reason.ZONE_SILENT).count()).isEqualTo(1);
    assertThat(missing.servers(Reason.VALUE_UNKNOWN).isEmpty()).isTrue();
  }

  private BitSet draw() {
    BitSet drawn = new BitSet();
    random.ints(random.nextInt(3) * random.nextInt(100), 0, ZONES * SLOTS).forEach(drawn::set);
    return drawn;
  }

  private static void assertHasJust(Servers found, BitSet expected) {
    assertThat(found.count()).isEqualTo(expected.cardinality());
    assertThat(found.isEmpty()).isEqualTo(expected.isEmpty());
    assertThat(found.within(serversOf(expected)).count()).isEqualTo(expected.cardinality());
  }

  private static Servers serversOf(BitSet all) {
    List<Part> parts =
        IntStream.of(2, 0, 1)
            .mapToObj(
                zone ->
                    partOf(
                        zone,
                        Positions.of(all.get(zone * SLOTS, (zone + 1) * SLOTS)),
                        Reason.SOURCE_SILENT))
            .toList();
    return new MissingMembers(all.cardinality(), parts).servers();
  }

  private static Part partOf(int zone, Positions sources, Reason reason) {
    return new Part(
        Zone.empty(zone, "z" + zone), sources, reason, new Assumption("load", any -> Range.ALL));
  }
}
