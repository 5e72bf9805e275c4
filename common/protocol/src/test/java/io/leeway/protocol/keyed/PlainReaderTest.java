package io.leeway.protocol.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the short way of reading and adding values to the general one. */
class PlainReaderTest {
  private static final int READINGS = 12;

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyTable keys = new KeyTable();

  /** Keeps each reading as a row, and adds up the plain ones. */
  private final class Taker implements ReadingsDecoder.Sink {
    final Rows rows = new Rows(keys);
    final PlainSums sums = new PlainSums();
    final List<String> ends = new ArrayList<>();
    final @Nullable PlainRows compact;
    Object test = "a test";
    int shortened;

    Taker(boolean takesCompact) {
      compact = takesCompact ? new PlainRows() : null;
    }

    @Override
    public boolean begin(long expression) {
      return true;
    }

    @Override
    public Object testOfKeys() {
      return test;
    }

    @Override
    public boolean accepts(Key key) {
      return test.equals("a test");
    }

    @Override
    public void end(@Nullable Unknown reason, int offset, int size, boolean isPlain) {
      rows.close(ends.size());
      if (reason == null && isPlain) {
        sums.add(rows, ends.size());
      }
      ends.add(reason + " " + offset + " " + size + " " + isPlain);
    }

    @Override
    public @Nullable PlainRows plainRows() {
      return compact;
    }

    @Override
    public void endPlain(int offset) {
      int size = requireNonNull(compact).close(ends.size());
      sums.makeRoom(keys);
      compact.addTo(sums, ends.size());
      compact.addTo(rows, ends.size());
      rows.close(ends.size());
      ends.add(null + " " + offset + " " + size + " " + true);
      shortened++;
    }

    boolean take(Readings readings) {
      if (compact != null) {
        compact.clear(EncodedReadings.MAX_EXPRESSIONS);
      }
      boolean isWellFormed = readings.read(rows, this);
      sums.moveTo(rows, ends.size());
      return isWellFormed;
    }
  }

  /** The sizes of the values spread until floats cannot hold them, and their sums are rounded. */
  @Test
  void bothWaysGiveTheSameValuesAndSums() {
    int shortened = 0;
    for (int round = 0; round < 1_000; round++) {
      shortened += compare(randomReport(1 + round % 50 * (round % 7)));
    }

    assertThat(shortened).isGreaterThan(READINGS * 1_000 / 4);
  }

  @Test
  void bothWaysMakeTheSameOfADamagedReport() {
    for (int round = 0; round < 5_000; round++) {
      EncodedReadings whole = randomReport(1 + round % 20);
      byte[] body = whole.body().toArray();
      body[random.nextInt(body.length)] = (byte) random.nextInt();

      compare(
          new EncodedReadings(whole.edition(), whole.expressions(), whole.keys(), Bytes.of(body)));
    }
  }

  @Test
  void aKeyThatHasPassedOneTestIsStillPutToAnother() {
    ExpressionReading reading = ExpressionReading.of(List.of(KeyedValue.of(Key.of("a"), 1, 1)));
    Readings readings = accept(new ReadingsEncoder().encode(Map.of(1L, reading)));
    new Taker(true).take(readings);
    Taker strict = new Taker(true);
    strict.test = "another";

    strict.take(readings);

    assertThat(strict.ends).singleElement().asString().startsWith("INVALID_KEY");
  }

  /**
   * Returns how many readings took the short way. The general one goes first, and tests the keys.
   */
  private int compare(EncodedReadings report) {
    Readings readings = accept(report);
    Taker general = new Taker(false);
    Taker quick = new Taker(true);

    boolean isWellFormed = general.take(readings);

    assertThat(quick.take(readings)).isEqualTo(isWellFormed);
    assertThat(quick.ends).isEqualTo(general.ends);
    for (int row = 0; row <= general.ends.size(); row++) {
      assertThat(quick.rows.isSame(row, general.rows, row)).as("row %d", row).isTrue();
    }
    return quick.shortened;
  }

  private static Readings accept(EncodedReadings report) {
    return requireNonNull(new ReadingsDecoder().accept(report));
  }

  private EncodedReadings randomReport(int spread) {
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    int oneOddIn = random.nextBoolean() ? 20 : Integer.MAX_VALUE;
    boolean hasLone = random.nextBoolean();
    for (long id = 0; id < READINGS; id++) {
      int size = hasLone && random.nextInt(3) == 0 ? random.nextInt(2) : random.nextInt(2, 30);
      int exponent = random.nextInt(spread) - spread / 2;
      List<KeyedValue> values = new ArrayList<>();
      for (int key = 0; values.size() < size; key += random.nextInt(1, 3)) {
        double lo = Math.scalb(random.nextDouble(), exponent + random.nextInt(4));
        double hi = lo * (1 + random.nextDouble(0.005));
        Key name = size == 1 && random.nextBoolean() ? Key.NONE : Key.of("k" + key);
        values.add(
            switch (random.nextInt(oneOddIn)) {
              case 0 -> KeyedValue.of(name, -hi, -lo);
              case 1 -> KeyedValue.of(name, Math.rint(lo), Math.rint(lo));
              case 2 -> KeyedValue.of(name, lo, lo);
              case 3 -> KeyedValue.of(name, 0, hi);
              case 4 -> KeyedValue.of(name, lo / 1e9, hi);
              default -> KeyedValue.of(name, lo, hi);
            });
      }
      if (size > 0 && random.nextInt(oneOddIn) == 0) {
        values.set(0, new KeyedValue(values.get(0).key(), 1, Double.POSITIVE_INFINITY, 0, 1));
      }
      readings.put(id, ExpressionReading.of(values));
    }
    return new ReadingsEncoder().encode(readings);
  }
}
