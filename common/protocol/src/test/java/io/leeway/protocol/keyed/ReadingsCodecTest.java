package io.leeway.protocol.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReadingsCodecTest {
  private static final double[] EDGES = {
    0, 1, -3, 0.5, 1e-6, 1e15, 0x1p53, 1e300, Double.MIN_VALUE, Double.POSITIVE_INFINITY
  };

  @Property(tries = 300)
  void whateverIsLostOrLateAReportIsReadRightlyOrNotAtAll(@ForAll long seed) {
    Random random = new Random(seed);
    ReadingsEncoder encoder = new ReadingsEncoder();
    ReadingsDecoder decoder = new ReadingsDecoder();
    List<Map<Long, ExpressionReading>> truths = new ArrayList<>();
    List<EncodedReadings> sent = new ArrayList<>();
    for (int report = 0; report < 20; report++) {
      truths.add(randomReadings(random));
      sent.add(encoder.encode(truths.get(report)));
      int arriving = random.nextInt(4) > 0 ? report : random.nextInt(report + 1);
      Readings read = decoder.accept(sent.get(arriving));
      if (read == null) {
        encoder.startAgain();
      } else {
        assertHolds(Decoded.of(read), truths.get(arriving));
      }
    }
  }

  @Example
  void aBusyServersReportFitsOneDatagramOnceItsNamesAreKnown() {
    Random random = new Random(1);
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (int copy = 0; copy < 6; copy++) {
      readings.put(random.nextLong(), series("le-", 16, random));
      readings.put(random.nextLong(), series("customer-", 30, random));
    }
    for (int single = 0; single < 36; single++) {
      double value = 1e9 * random.nextDouble();
      readings.put(
          random.nextLong(), ExpressionReading.of(List.of(KeyedValue.of(Key.NONE, value, value))));
    }
    ReadingsEncoder encoder = new ReadingsEncoder();

    assertThat(Fragment.split(reportOf(encoder.encode(readings)), 0)).hasSizeGreaterThan(1);
    assertThat(Fragment.split(reportOf(encoder.encode(readings)), 1)).hasSize(1);
  }

  @Example
  void soDoesOneWhoseRatesAreAllALittleUncertain() {
    Random random = new Random(1);
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (int copy = 0; copy < 10; copy++) {
      readings.put(random.nextLong(), rates(30, 0.004, 1, random));
    }
    for (int single = 0; single < 40; single++) {
      double value = 1e9 * random.nextDouble();
      KeyedValue rate = KeyedValue.of(Key.NONE, value, 1.004 * value);
      readings.put(random.nextLong(), ExpressionReading.of(List.of(rate)));
    }
    ReadingsEncoder encoder = new ReadingsEncoder();
    encoder.encode(readings);

    assertThat(Fragment.split(reportOf(encoder.encode(readings)), 1)).hasSize(1);
  }

  @Property(tries = 300)
  void packedValuesHoldTheTruthAndAreHardlyWider(@ForAll long seed) {
    Random random = new Random(seed);
    ExpressionReading truth =
        rates(150, Math.scalb(1.0, -random.nextInt(16)), random.nextInt(8), random);
    EncodedReadings encoded = new ReadingsEncoder().encode(Map.of(1L, truth));

    var read = Decoded.of(requireNonNull(new ReadingsDecoder().accept(encoded)));

    assertHolds(read, Map.of(1L, truth));
    assertThat(requireNonNull(read.get(1L)).values())
        .zipSatisfy(
            truth.values(),
            (got, meant) -> {
              double step = Math.max(Math.abs(meant.hi()) / 16_384, meant.range().width() / 32);
              assertThat(got.lo()).isGreaterThanOrEqualTo(meant.lo() - step);
              assertThat(got.hi()).isLessThanOrEqualTo(meant.hi() + step);
            });
  }

  @Example
  void aHundredLoneValuesAreExactAmongManyOthers() {
    Random random = new Random(1);
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (long id = 0; id < 100; id++) {
      double value = 1e11 * random.nextDouble();
      readings.put(id, ExpressionReading.of(List.of(KeyedValue.of(Key.NONE, value, value))));
    }
    Map<Long, ExpressionReading> all = new LinkedHashMap<>(readings);
    all.put(100L, series("customer-", 200, random));
    EncodedReadings encoded = new ReadingsEncoder().encode(all);

    assertThat(Decoded.of(requireNonNull(new ReadingsDecoder().accept(encoded))))
        .containsAllEntriesOf(readings);
  }

  @Example
  void anExplosionOfLabelsCostsOnlyItsOwnExpression() {
    Random random = new Random(1);
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    readings.put(1L, series("x".repeat(90), 400, random));
    readings.put(2L, series("le-", 16, random));
    EncodedReadings encoded = new ReadingsEncoder().encode(readings);

    readings.put(1L, ExpressionReading.unknown(Unknown.TOO_MANY_KEYS));
    assertHolds(Decoded.of(requireNonNull(new ReadingsDecoder().accept(encoded))), readings);
  }

  @Example
  void aReadingWithAKeyThatCannotBeReportedIsUnknown() {
    Key many = new Key(Collections.nCopies(Key.MAX_VALUES + 1, ""));
    Key halfAPair = Key.of("a" + Character.MIN_SURROGATE);

    for (Key key : List.of(many, Key.of("x".repeat(Key.MAX_LENGTH)), halfAPair)) {
      List<KeyedValue> values = List.of(KeyedValue.of(key, 1, 1));
      assertThat(ExpressionReading.of(values).reason()).isEqualTo(Unknown.KEY_TOO_LARGE);
    }
    assertThat(Key.of(Character.toString(0x1F600)).isReportable()).isTrue();
  }

  @Example
  void aRelayHoldsAnAgentThatRunsOtherCodeToTheLimitsOfAKey() {
    Key key = Key.of("x".repeat(Key.MAX_LENGTH));
    ExpressionReading unchecked = new ExpressionReading(null, List.of(KeyedValue.of(key, 1, 1)));
    EncodedReadings encoded = new ReadingsEncoder().encode(Map.of(1L, unchecked));
    WireWriter huge = new WireWriter();
    new Key(Collections.nCopies(6_000, "x")).write(huge);

    assertThat(Decoded.of(requireNonNull(new ReadingsDecoder().accept(encoded))))
        .containsEntry(1L, ExpressionReading.unknown(Unknown.KEY_TOO_LARGE));
    assertThatThrownBy(() -> Bytes.of(huge.toBytes()).decode(Key::read))
        .hasMessage("a key is too large");
  }

  @Example
  void namesThatWereSentEarlierDoNotLetAReadingGrow() {
    List<KeyedValue> values =
        IntStream.range(0, 50)
            .mapToObj(key -> KeyedValue.of(Key.of(key + "x".repeat(1_000)), 1, 1))
            .toList();

    assertThat(ExpressionReading.of(values).reason()).isEqualTo(Unknown.TOO_MANY_KEYS);
  }

  @Example
  void aReportOverTheLimitIsRefused() {
    EncodedReadings none = new ReadingsEncoder().encode(Map.of());
    WireWriter out = new WireWriter();
    Bytes body = Bytes.of(new byte[EncodedReadings.MAX_BYTES + 1]);
    new EncodedReadings(0, none.expressions(), none.keys(), body).write(out);

    assertThatThrownBy(() -> Bytes.of(out.toBytes()).decode(EncodedReadings::read))
        .hasMessage("a report is too large");
  }

  @Example
  void theLargestReportsPiecesEachFitADatagram() {
    Random random = new Random(1);
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (long id = 0; id < EncodedReadings.MAX_EXPRESSIONS; id++) {
      readings.put(id, series(id + "-", 12, random));
    }

    assertThat(Fragment.split(reportOf(new ReadingsEncoder().encode(readings)), Long.MAX_VALUE))
        .hasSizeGreaterThan(10)
        .allMatch(piece -> Datagram.WIRE.encode(piece).length <= Datagram.MAX_BYTES);
  }

  @Property
  void aMalformedBodyHasNoReadingsOrValidOnes(@ForAll byte[] body) {
    EncodedReadings good = new ReadingsEncoder().encode(randomReadings(new Random(2)));
    EncodedReadings bad = new EncodedReadings(0, good.expressions(), good.keys(), Bytes.of(body));
    Readings read = requireNonNull(new ReadingsDecoder().accept(bad));

    assertThat(LongStream.of(read.expressions())).containsAll(Decoded.of(read).keySet());
  }

  private static Report reportOf(EncodedReadings encoded) {
    long far = 1L << 50;
    return new Report("cache-12345.ams", 1, far, far, 1L << 31, false, false, List.of(), encoded);
  }

  private static ExpressionReading series(String prefix, int keys, Random random) {
    List<KeyedValue> values = new ArrayList<>();
    for (int key = 0; key < keys; key++) {
      double value = Math.exp(10 + random.nextGaussian());
      values.add(KeyedValue.of(Key.of(prefix + key), value, value));
    }
    return ExpressionReading.of(values);
  }

  /**
   * Returns values that are so wide a share of themselves, with a zero or a doubt here and there.
   */
  private static ExpressionReading rates(int keys, double share, double spread, Random random) {
    List<KeyedValue> values = new ArrayList<>();
    for (int key = 0; key < keys; key++) {
      double value = random.nextInt(20) == 0 ? 0 : Math.exp(10 + spread * random.nextGaussian());
      int surely = random.nextInt(100) == 0 ? 0 : 1;
      values.add(new KeyedValue(Key.of("k" + key), value, value * (1 + share), surely, 1));
    }
    return ExpressionReading.of(values);
  }

  private static Map<Long, ExpressionReading> randomReadings(Random random) {
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (long id : random.longs(random.nextInt(6), 0, 12).toArray()) {
      List<KeyedValue> values = new ArrayList<>();
      for (int key : random.ints(random.nextInt(3) * 30 + 1, 0, 200).distinct().toArray()) {
        double lo = randomValue(random);
        double hi = random.nextInt(4) > 0 ? lo : Math.max(lo, randomValue(random));
        values.add(new KeyedValue(Key.of("k" + key), lo, hi, random.nextInt(2), 1));
      }
      readings.put(
          id,
          switch (random.nextInt(8)) {
            case 0 -> ExpressionReading.unknown(Unknown.WINDOW_FILLING);
            case 1 -> ExpressionReading.of(List.of());
            default -> ExpressionReading.of(values);
          });
    }
    return readings;
  }

  private static double randomValue(Random random) {
    double magnitude =
        random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : 100 * random.nextDouble();
    return random.nextBoolean() ? magnitude : -magnitude;
  }

  private static void assertHolds(
      Map<Long, ExpressionReading> read, Map<Long, ExpressionReading> truth) {
    assertThat(read.keySet()).isEqualTo(truth.keySet());
    truth.forEach(
        (id, reading) -> {
          ExpressionReading got = requireNonNull(read.get(id));
          assertThat(got.reason()).isEqualTo(reading.reason());
          assertThat(got.values()).zipSatisfy(reading.values(), ReadingsCodecTest::assertHolds);
        });
  }

  private static void assertHolds(KeyedValue read, KeyedValue truth) {
    assertThat(read.key()).isEqualTo(truth.key());
    assertThat(read.surely()).isEqualTo(truth.surely());
    assertThat(read.lo()).isLessThanOrEqualTo(truth.lo());
    assertThat(read.hi()).isGreaterThanOrEqualTo(truth.hi());
    double size = Math.abs(truth.lo());
    if (truth.lo() == truth.hi() && size >= Double.MIN_NORMAL) {
      boolean whole = size == Math.rint(size) && size <= 0x1p53;
      assertThat(read.hi() - read.lo()).isLessThanOrEqualTo(whole ? 0 : size / 16_384);
    }
  }

  @Test
  void readingsWithoutValuesTakeAFewBytesHoweverManyTheyAre() {
    Map<Long, ExpressionReading> many = new LinkedHashMap<>();
    for (long id = 0; id < EncodedReadings.MAX_EXPRESSIONS; id++) {
      many.put(id, new ExpressionReading(id < 100 ? null : Unknown.INPUT_FAILED, List.of()));
    }
    many.put(2L, ExpressionReading.of(List.of(KeyedValue.of(Key.NONE, 7, 7))));
    many.put(50L, ExpressionReading.of(List.of(KeyedValue.of(Key.of("a"), 8, 8))));

    EncodedReadings encoded = new ReadingsEncoder().encode(many);

    assertThat(encoded.body().length()).isLessThan(40);
    assertThat(Decoded.of(requireNonNull(new ReadingsDecoder().accept(encoded)))).isEqualTo(many);
  }
}
