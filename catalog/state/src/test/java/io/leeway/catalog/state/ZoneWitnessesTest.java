package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneWitnessesTest {
  private static final int ZONES = 4;
  private static final List<List<String>> PAIRS =
      List.of(List.of(), List.of("a", "b"), List.of("b", "c"), List.of("c", "d"));

  /** One revision of the catalog, and the witnesses that would still vouch for it in one zone. */
  private record Copy(int zone, long revision, List<String> relays) {}

  @Test
  void itAgreesWithAListOfEveryCopyAndSoDoesItsSnapshot() {
    for (int seed = 0; seed < 100; seed++) {
      check(new SplittableRandom(seed));
    }
  }

  private static void check(SplittableRandom random) {
    ZoneWitnesses witnesses = new ZoneWitnesses();
    ZoneWitnesses restored = new ZoneWitnesses();
    List<Copy> copies = new ArrayList<>();
    for (long revision = 1; revision < 60; revision++) {
      int zone = random.nextInt(ZONES);
      long earlier = random.nextLong(revision + 1);
      List<String> pair = PAIRS.get(random.nextInt(PAIRS.size()));
      int kind = random.nextInt(3);
      for (ZoneWitnesses each : List.of(witnesses, restored)) {
        switch (kind) {
          case 0 -> each.set(zone, pair, revision);
          case 1 -> each.onRequired(zone, "b", earlier);
          default -> each.onAppliedByAll(earlier);
        }
      }
      copies.removeIf(
          copy ->
              copy.revision() < earlier
                  && (kind == 2
                      || (kind == 1 && copy.zone() == zone && copy.relays().contains("b"))));
      for (int each = 0; each < ZONES; each++) {
        if (!witnesses.of(each).isEmpty()) {
          copies.add(new Copy(each, revision, witnesses.of(each)));
        }
      }
      assertAgree(witnesses, copies, random.nextLong(revision + 1));
      assertThat(bytesOf(restored)).isEqualTo(bytesOf(witnesses));
      restored = new ZoneWitnesses();
      restored.read(WireReader.ofTrusted(bytesOf(witnesses)));
      assertAgree(restored, copies, 0);
    }
  }

  private static void assertAgree(ZoneWitnesses witnesses, List<Copy> copies, long floor) {
    long[] oldest =
        IntStream.range(0, ZONES)
            .mapToLong(
                zone ->
                    copies.stream()
                        .filter(copy -> copy.zone() == zone && copy.revision() >= floor)
                        .mapToLong(Copy::revision)
                        .reduce(Long.MAX_VALUE, Math::min))
            .toArray();
    long anywhere = Long.MAX_VALUE;
    for (int zone = 0; zone < ZONES; zone++) {
      assertThat(witnesses.oldestIn(zone, floor)).isEqualTo(oldest[zone]);
      anywhere = Math.min(anywhere, oldest[zone]);
    }
    assertThat(witnesses.oldestAnywhere(floor)).isEqualTo(anywhere);
  }

  private static byte[] bytesOf(ZoneWitnesses witnesses) {
    WireWriter out = new WireWriter();
    witnesses.write(out);
    return out.toBytes();
  }
}
