package io.leeway.model.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each shortcut gives what the long way gives. The values are whole, so every sum is exact. */
class ShortcutsTest {
  private final Random random = new Random(1);

  @Test
  void restsThatArePutOffAddUpAsThoseThatAreAddedAtOnce() {
    for (int trial = 0; trial < 1_000; trial++) {
      Combiner late = new Combiner(Combination.SUM);
      Combiner atOnce = new Combiner(Combination.SUM);
      for (int rows = random.nextInt(12); rows >= 0; rows--) {
        KeyedSummary row = anyRow();
        late.add(row);
        atOnce.add(row);
        assertThat(atOnce.size()).isGreaterThanOrEqualTo(row.size());
      }

      assertThat(late.uncut()).isEqualTo(atOnce.uncut());
    }
  }

  @Test
  void serversWithAnyKeysAreAddedAsACombinerAddsThem() {
    for (Combination how : List.of(Combination.SUM, Combination.MAX, Combination.MIN)) {
      for (int trial = 0; trial < 1_000; trial++) {
        KeyedSummary row = anyRow();
        int lo = random.nextInt(-2, 3);
        KeyedValue others = new KeyedValue(Key.NONE, lo, lo + random.nextInt(5), 0, 2);
        Combiner both = new Combiner(how);
        both.add(row);
        both.add(new KeyedSummary(List.of(), others));

        assertThat(row.withUnlisted(how, others)).isEqualTo(both.uncut());
      }
    }
  }

  @Test
  void keysThatAreBoundedTogetherAtOnceGiveTheSameListing() {
    for (int trial = 0; trial < 2_000; trial++) {
      Range window = new Range(1 + random.nextInt(40), Range.ALL.hi());
      Listing listing = Listing.of(Integer.MAX_VALUE, Set.of(Key.of("k0")), window);
      Combiner early = new Combiner(Combination.SUM);
      Combiner late = new Combiner(Combination.SUM);
      Combiner unpacked = new Combiner(Combination.SUM);
      early.expect(listing);
      unpacked.expect(listing);
      for (int rows = random.nextInt(8); rows >= 0; rows--) {
        boolean isOfCeilings = random.nextInt(4) != 0;
        KeyedSummary row = isOfCeilings ? rowOfCeilings() : anyRow();
        if (isOfCeilings) {
          addPacked(row, early);
        } else {
          early.add(row);
        }
        unpacked.add(row);
        late.add(row);
      }

      KeyedSummary expected = late.summary(listing);
      KeyedSummary exact = unpacked.summary(listing);
      assertThat(exact.listed()).containsExactlyInAnyOrderElementsOf(expected.listed());
      assertThat(exact.unlisted()).isEqualTo(expected.unlisted());
      KeyedSummary actual = early.summary(listing);
      assertThat(actual.listed().stream().map(ShortcutsTest::withWholeCeiling))
          .containsExactlyInAnyOrderElementsOf(expected.listed());
      assertThat(Stream.ofNullable(actual.unlisted()).map(ShortcutsTest::withWholeCeiling))
          .containsExactlyElementsOf(Stream.ofNullable(expected.unlisted()).toList());
    }
  }

  /** Excesses are rounded up by a little, and never down. */
  private static KeyedValue withWholeCeiling(KeyedValue value) {
    assertThat(value.hi() - Math.floor(value.hi())).isLessThan(1e-4);
    return new KeyedValue(
        value.key(), value.lo(), Math.floor(value.hi()), value.surely(), value.possibly());
  }

  /** Packs the cells that are above the row's rest. */
  private static void addPacked(KeyedSummary row, Combiner sum) {
    KeyedValue rest = requireNonNull(row.unlisted());
    Rows rows = new Rows(new KeyTable());
    Ceilings ceilings = new Ceilings();
    int next = ceilings.open(row.size());
    for (KeyedValue cell : row.listed()) {
      int key = rows.keys().numberOf(cell.key());
      if (cell.hi() > rest.hi()) {
        ceilings.set(next++, key, cell.hi() - rest.hi());
      } else {
        rows.add(key, cell.lo(), cell.hi(), cell.surely(), cell.possibly());
      }
    }
    rows.close(0, 0, rest.hi() + ceilings.close(0, next, rest.hi()), rest.possibly());
    sum.add(rows, ceilings, 0, rest.possibly());
  }

  @Test
  void aVastRestDoesNotWidenTheKeyThatItsRowLists() {
    Combiner sum = new Combiner(Combination.SUM);
    KeyedValue listed = KeyedValue.of(Key.of("k"), 1, 1);
    sum.add(new KeyedSummary(List.of(listed), new KeyedValue(Key.NONE, 0, 1e30, 0, 1)));
    sum.add(new KeyedSummary(List.of(), new KeyedValue(Key.NONE, 0, 2, 0, 1)));

    assertThat(sum.uncut().listed()).containsExactly(new KeyedValue(Key.of("k"), 1, 3, 1, 2));
  }

  @Test
  void aQuantileIsTheSameOnceTheOtherBinsAreJoined() {
    for (int trial = 0; trial < 1_000; trial++) {
      Combiner counts = new Combiner(Combination.DISTRIBUTION);
      random.doubles(1 + random.nextInt(50), -9, 9).forEach(one -> counts.addServer(0, one, one));
      BigDecimal q = BigDecimal.valueOf(random.nextInt(101), 2);
      KeyedValue quantile = requireNonNull(new Distribution(counts.uncut()).quantile(q));

      counts.joinBinsOutside(quantile.range());
      KeyedSummary fewer = counts.uncut();

      assertThat(fewer.size()).isLessThanOrEqualTo(5);
      assertThat(new Distribution(fewer).quantile(q)).isEqualTo(quantile);
    }
  }

  private KeyedSummary rowOfCeilings() {
    int holders = 1 + random.nextInt(3);
    List<KeyedValue> listed =
        IntStream.range(0, 8)
            .filter(key -> random.nextBoolean())
            .mapToObj(key -> new KeyedValue(Key.of("k" + key), 0, random.nextInt(12), 0, holders))
            .toList();
    return new KeyedSummary(listed, new KeyedValue(Key.NONE, 0, random.nextInt(4), 0, holders));
  }

  private KeyedSummary anyRow() {
    List<KeyedValue> listed = new ArrayList<>();
    for (int key = 0; key < 8; key++) {
      if (random.nextInt(3) == 0) {
        int lo = random.nextInt(-5, 20);
        int possibly = random.nextInt(3);
        listed.add(
            possibly == 0
                ? KeyedValue.absent(Key.of("k" + key))
                : new KeyedValue(
                    Key.of("k" + key),
                    lo,
                    lo + random.nextInt(4),
                    random.nextInt(possibly + 1),
                    possibly));
      }
    }
    int restLo = random.nextInt(4) == 0 ? random.nextInt(-2, 3) : 0;
    return new KeyedSummary(
        listed, new KeyedValue(Key.NONE, restLo, restLo + random.nextInt(5), 0, random.nextInt(4)));
  }
}
