package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowsTest {
  /** A row as plain objects, to compare the arrays with. */
  private record Plain(List<KeyedValue> listed, KeyedValue rest) {
    static Plain any(Random random) {
      List<KeyedValue> listed = new ArrayList<>();
      for (int key : random.ints(random.nextInt(4), 0, 4).distinct().toArray()) {
        int surely = random.nextInt(2);
        listed.add(
            new KeyedValue(
                Key.of("k" + key), -random.nextInt(2), random.nextInt(2) / 4.0, surely, 1));
      }
      return new Plain(
          listed,
          random.nextBoolean()
              ? KeyedValue.absent(Key.NONE)
              : KeyedValue.perhaps(Key.NONE, -1, random.nextInt(2) / 4.0));
    }

    static Plain of(Rows rows, int row) {
      List<KeyedValue> listed = new ArrayList<>();
      for (int cell = rows.start(row); cell < rows.end(row); cell++) {
        listed.add(valueOf(rows, cell));
      }
      return new Plain(listed, valueOf(rows, rows.rest(row)));
    }

    static KeyedValue valueOf(Rows rows, int cell) {
      return new KeyedValue(
          rows.keyOf(cell), rows.lo(cell), rows.hi(cell), rows.surely(cell), rows.possibly(cell));
    }

    Rows writeTo(Rows rows, int row) {
      for (KeyedValue it : listed) {
        rows.add(rows.keys().numberOf(it.key()), it.lo(), it.hi(), it.surely(), it.possibly());
      }
      rows.close(row, rest.lo(), rest.hi(), rest.possibly());
      return rows;
    }

    Rows alone() {
      return writeTo(new Rows(new KeyTable()), 0);
    }

    KeyedValue get(String key) {
      return listed.stream().filter(it -> it.key().equals(Key.of(key))).findAny().orElse(rest);
    }
  }

  @Property
  void replacingAndCopyingRowsLeavesTheOthersAsTheyWere(@ForAll long seed) {
    Random random = new Random(seed);
    Rows rows = new Rows(new KeyTable());
    Map<Integer, Plain> expected = new HashMap<>();
    for (int step = 0; step < 60; step++) {
      int row = random.nextInt(6);
      Plain values = Plain.any(random);
      expected.put(row, values);
      if (random.nextBoolean()) {
        values.writeTo(rows, row);
      } else {
        rows.copy(values.alone(), 0, row);
      }
      rows.compact();
      expected.forEach((number, kept) -> assertThat(Plain.of(rows, number)).isEqualTo(kept));
      assertThat(rows.isSame(row, values.alone(), 0)).isTrue();
      assertThat(rows.nextCell()).isLessThanOrEqualTo(1 + 2 * rows.cells());
    }
  }

  @Property(tries = 5_000)
  void aRowContainsAnotherIfItDoesForEveryKey(@ForAll long seed) {
    Random random = new Random(seed);
    Plain claim = Plain.any(random);
    Plain truth = Plain.any(random);

    assertThat(new RowIndex().contains(claim.alone(), 0, truth.alone(), 0))
        .isEqualTo(
            List.of("k0", "k1", "k2", "k3", "other").stream()
                .allMatch(key -> claim.get(key).contains(truth.get(key))));
  }

  @Property
  void aRowOfShortNumbersIsReadAsItWasWritten(@ForAll long seed) {
    Plain values = Plain.any(new Random(seed));
    Rows sent = values.alone();
    WireWriter out = new WireWriter();
    RowCodec.write(sent, 0, RowCodec.COARSEST_BITS, RowCodec.MOST_BITS, key -> key, out);
    int rest = sent.rest(0);

    Rows received = new Rows(sent.keys());
    Plain read =
        Bytes.of(out.toBytes())
            .decode(
                in -> {
                  RowCodec.readNamed(in, Integer.MAX_VALUE, received);
                  received.close(3, sent.lo(rest), sent.hi(rest), sent.possibly(rest));
                  return Plain.of(received, 3);
                });

    assertThat(read).isEqualTo(values);
  }

  @Property
  void edgesAreReadAsTheyWereWritten(@ForAll double edge) {
    Key key = Key.of("a").withEdges(edge, edge, Double.NEGATIVE_INFINITY, Double.NaN);
    WireWriter out = new WireWriter();
    key.writeFrontCoded(out);

    Key read = Bytes.of(out.toBytes()).decode(Key::readFrontCoded);
    assertThat(read).isEqualTo(key);
  }

  @Example
  void aKeyHasOneNumberHoweverItIsMade() {
    KeyTable keys = new KeyTable();
    int series = keys.numberOf(Key.of("eu", "get"));
    int server = keys.numberOf(Key.of("s1"));
    assertThat(keys.findJoined(server, series)).isEqualTo(-1);

    int joined = keys.numberOf(Key.of("s1", "eu", "get"));
    int bucket = keys.numberOf(Key.of("eu", "get").withEdges(0.5, Double.NaN));

    assertThat(keys.findJoined(server, series)).isEqualTo(joined);
    assertThat(keys.withEdges(series, new double[] {0.5, Double.NaN})).isEqualTo(bucket);
    assertThat(keys.size()).isEqualTo(5);
  }

  @Example
  void oneTableIsTranslatedRightlyIntoTwoOthersInTurn() {
    KeyTable from = new KeyTable();
    KeyTable one = new KeyTable();
    KeyTable other = new KeyTable();
    int number = from.numberOf(Key.of("a"));
    other.numberOf(Key.of("b"));

    for (KeyTable to : List.of(one, other, one, other)) {
      assertThat(to.key(to.numberOf(from, number))).isEqualTo(Key.of("a"));
    }
  }
}
