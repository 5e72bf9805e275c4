package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

/** A row that is sent as steps holds the truth, or is refused. */
class StepsTest {
  private static final int KEYS = 6;
  private static final double[] ENDS = {
    0,
    1,
    -1,
    0.1,
    1e-310,
    0x1p53,
    -0x1p53,
    1e300,
    Double.MAX_VALUE,
    -Double.MAX_VALUE,
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY
  };

  @Property(tries = 2_000)
  void eachRowHoldsTheTruthAndBothEndsKeepTheSameBase(@ForAll long seed) {
    Random random = new Random(seed);
    KeyTable keys = keys();
    Rows atWriter = new Rows(keys);
    Rows atReader = new Rows(keys);
    for (int message = 0; message < 5; message++) {
      Rows truth = anyRow(keys, random);
      int bits = random.nextInt(RowCodec.MOST_BITS + 1);

      atReader = read(write(truth, bits, atWriter), atReader);

      assertThat(new RowIndex().contains(atReader, 0, truth, 0)).isTrue();
      assertThat(atReader.isSame(0, atWriter, 0)).isTrue();
      for (int cell = truth.start(0); cell < truth.end(0); cell++) {
        int read = atReader.find(0, truth.key(cell));
        assertThat(atReader.lo(read)).isCloseTo(truth.lo(cell), within(truth.lo(cell), bits));
        assertThat(atReader.hi(read)).isCloseTo(truth.hi(cell), within(truth.hi(cell), bits));
        assertThat(atReader.surely(read)).isEqualTo(truth.surely(cell));
        assertThat(atReader.possibly(read)).isEqualTo(truth.possibly(cell));
      }
    }
  }

  @Property(tries = 5_000)
  void withAnotherBaseARowIsRefusedOrIsReadJustTheSame(@ForAll long seed) {
    Random random = new Random(seed);
    KeyTable keys = keys();
    Rows base = anyRow(keys, random);
    Rows other = random.nextBoolean() ? anyRow(keys, random) : withOneChange(base, random);
    Bytes sent = write(anyRow(keys, random), 10, base);

    Rows read;
    try {
      read = read(sent, other);
    } catch (MalformedMessageException refused) {
      return;
    }
    assertThat(read.isSame(0, base, 0)).isTrue();
  }

  @Test
  void aBaseWhoseValuesAreUnderOtherKeysIsRefused() {
    KeyTable keys = keys();
    Bytes sent = write(rowOf(keys, 1, 2), 10, rowOf(keys, 1, 2));

    assertThat(read(sent, rowOf(keys, 1, 2)).size(0)).isEqualTo(2);
    assertThatThrownBy(() -> read(sent, rowOf(keys, 2, 1)))
        .isInstanceOf(MalformedMessageException.class);
  }

  /** Some hashes of keys are seeded in each process, and the checksum must use none of those. */
  @Test
  void aMessageThatAnotherProcessWroteIsRead() {
    KeyTable keys = keys();
    Bytes sent = Bytes.of(HexFormat.of().parseHex("09089d88022a3af55301"));

    assertThat(read(sent, new Rows(keys)).isSame(0, rowOf(keys, 1, 2), 0)).isTrue();
  }

  @Test
  void aValueThatHasMovedByAFewPercentTakesAboutAByte() {
    KeyTable keys = new KeyTable();
    Rows base = new Rows(keys);
    Rows moved = new Rows(keys);
    Random random = new Random(1);
    for (int cell = 0; cell < 1_000; cell++) {
      int key = keys.numberOf(Key.of("k" + cell));
      double value = Math.exp(10 * random.nextDouble());
      double next = value * (1 + 0.02 * random.nextGaussian());
      base.add(key, value, value, 1, 1);
      moved.add(key, next, next, 1, 1);
    }
    base.close(0);
    moved.close(0);

    assertThat(write(moved, 10, base).length()).isLessThan(1_100);
  }

  private static Offset<Double> within(double value, int bits) {
    return Offset.offset(
        Math.abs(value) >= Double.MAX_VALUE
            ? Double.POSITIVE_INFINITY
            : Math.scalb(Math.max(Math.abs(value), Double.MIN_NORMAL), -bits));
  }

  /** The row becomes the base. */
  private static Bytes write(Rows row, int bits, Rows base) {
    StepWriter writer = new StepWriter();
    writer.write(row, 0, bits, bits, base, 0, key -> key, /* becomesBase= */ true);
    WireWriter out = new WireWriter();
    writer.finish(0, out);
    return Bytes.of(out.toBytes());
  }

  private static Rows read(Bytes sent, Rows base) {
    Rows into = new Rows(base.keys());
    return sent.decode(
        in -> {
          StepReader reader = new StepReader(in);
          reader.read(base, 0, name -> name <= KEYS ? name : -1, into, 0);
          reader.finish();
          return into;
        });
  }

  private static KeyTable keys() {
    KeyTable keys = new KeyTable();
    IntStream.range(0, KEYS).forEach(key -> keys.numberOf(Key.of("k" + key)));
    return keys;
  }

  private static Rows rowOf(KeyTable keys, int... numbers) {
    Rows row = new Rows(keys);
    IntStream.of(numbers).forEach(key -> row.add(key, 5, 5, 1, 1));
    row.close(0);
    return row;
  }

  private static Rows anyRow(KeyTable keys, Random random) {
    List<Integer> numbers = new ArrayList<>(IntStream.rangeClosed(0, KEYS).boxed().toList());
    Collections.shuffle(numbers, random);
    Rows row = new Rows(keys);
    for (int key : numbers.subList(0, random.nextInt(KEYS + 1))) {
      double one = anyEnd(random);
      double other = random.nextBoolean() ? one : anyEnd(random);
      int surely = random.nextInt(3);
      row.add(key, Math.min(one, other), Math.max(one, other), surely, surely + random.nextInt(2));
    }
    row.close(0, 0, Math.abs(anyEnd(random)), random.nextInt(2));
    return row;
  }

  private static double anyEnd(Random random) {
    return switch (random.nextInt(3)) {
      case 0 -> ENDS[random.nextInt(ENDS.length)];
      case 1 -> random.nextInt(100);
      default -> 100 * random.nextGaussian();
    };
  }

  private static Rows withOneChange(Rows row, Random random) {
    Rows changed = new Rows(row.keys());
    changed.copy(row, 0, 0);
    if (row.size(0) > 0) {
      int cell = changed.start(0) + random.nextInt(row.size(0));
      double factor = random.nextBoolean() ? 1 : 1.002;
      changed.set(
          cell,
          factor * changed.lo(cell),
          factor * changed.hi(cell),
          changed.surely(cell),
          changed.possibly(cell) + (factor == 1 ? 1 : 0));
    }
    return changed;
  }
}
