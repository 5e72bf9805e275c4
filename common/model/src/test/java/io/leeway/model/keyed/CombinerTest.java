package io.leeway.model.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CombinerTest {
  /** Servers that report blurred values, and what they really had. */
  private static final class Fleet {
    final Random random;
    final Combination combination;
    final Map<Key, List<BigDecimal>> truth = new HashMap<>();
    int servers;

    Fleet(long seed, Combination combination) {
      this.random = new Random(seed);
      this.combination = combination;
    }

    /** Of a random tree of relays and coordinators, each of which lists what it likes. */
    KeyedSummary summarise(int depth) {
      KeyTable keys = new KeyTable();
      Combiner combiner =
          begin(keys, combination, random.nextBoolean() ? anyBins() : Listing.of(2));
      for (int part = random.nextInt(4); part > 0; part--) {
        if (depth == 0 || random.nextInt(4) == 0) {
          String server = "s" + servers++;
          combiner.addServer(keys.numberOf(Key.of(server)), rowOf(report(server)), 0);
        } else {
          combiner.add(summarise(depth - 1));
        }
      }
      return combiner.summary(
          random.nextInt(3) > 0
              ? Listing.ALL
              : Listing.of(
                  random.nextInt(4),
                  Set.of(Key.of("k" + random.nextInt(6))),
                  random.nextBoolean() ? new Range(-5, 5) : Range.ALL));
    }

    private Listing anyBins() {
      Range window =
          random.nextBoolean() ? Range.ALL : new Range(-random.nextInt(9), random.nextInt(9));
      Range limits =
          random.nextBoolean() ? Range.ALL : new Range(-random.nextInt(20), random.nextInt(20));
      return Listing.ofBins(window, limits, random.nextInt(12));
    }

    private List<KeyedValue> report(String server) {
      List<KeyedValue> values = new ArrayList<>();
      for (int number : random.ints(random.nextInt(4), 0, 6).distinct().toArray()) {
        Key key = Key.of("k" + number);
        double value = 10 * random.nextGaussian();
        boolean certain = random.nextInt(4) > 0;
        double hi = random.nextBoolean() ? value : value + random.nextDouble();
        values.add(new KeyedValue(key, value, hi, certain ? 1 : 0, 1));
        if (certain || random.nextBoolean()) {
          Key combined = combination.keepsServersApart() ? Key.of(server, "k" + number) : key;
          truth.computeIfAbsent(combined, first -> new ArrayList<>()).add(new BigDecimal(value));
        }
      }
      return values;
    }
  }

  @Example
  void valuesBetweenTheWindowsOfSomeQuantilesShareABin() {
    Listing listing =
        Listing.ofBinsInAny(
            List.of(
                Listing.ofBins(new Range(90, 91), Range.ALL, 9),
                Listing.ofBins(new Range(50, 52), Range.ALL, 9),
                Listing.ofBins(new Range(51, 51), Range.ALL, 2)));
    Combiner bins = new Combiner();
    bins.begin(new KeyTable(), Combination.DISTRIBUTION, listing);
    for (int value = 50; value <= 91; value++) {
      bins.addServer(0, value, value);
    }

    assertThat(bins.summary(listing).listed())
        .extracting(
            bin ->
                Bins.rangeOf(bin.key()).lo()
                    + " to "
                    + Bins.rangeOf(bin.key()).hi()
                    + ": "
                    + bin.surely())
        .containsExactly(
            "50.0 to 50.0: 1",
            "51.0 to 51.0: 1",
            "52.0 to 52.0: 1",
            "52.0 to 90.0: 37",
            "90.0 to 90.0: 1",
            "91.0 to 91.0: 1");
  }

  @Property(tries = 2_000)
  void everyKeysTrueValueIsInTheSummary(@ForAll long seed) {
    Combination combination = Combination.values()[Math.floorMod(seed, 5)];
    Fleet fleet = new Fleet(seed, combination);
    KeyedSummary summary = fleet.summarise(3);

    Map<Key, KeyedValue> listed = new HashMap<>();
    for (KeyedValue value : summary.listed()) {
      assertThat(listed.put(value.key(), value)).isNull();
      assertThat(fleet.truth.getOrDefault(value.key(), List.of()).size())
          .isBetween(value.surely(), value.possibly());
    }
    fleet.truth.forEach(
        (key, values) ->
            assertHolds(
                requireNonNull(listed.getOrDefault(key, summary.unlisted())),
                switch (combination) {
                  case MAX -> Collections.max(values);
                  case MIN -> Collections.min(values);
                  default -> values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
                }));
  }

  @Property
  void aQuantileHoldsTheValueOfNearestRank(@ForAll long seed) {
    Fleet fleet = new Fleet(seed, Combination.DISTRIBUTION);
    BigDecimal q = BigDecimal.valueOf(fleet.random.nextInt(11), 1);
    KeyedValue quantile = new Distribution(fleet.summarise(2)).quantile(q);

    List<BigDecimal> all = fleet.truth.values().stream().flatMap(List::stream).sorted().toList();
    if (!all.isEmpty()) {
      int rank = q.multiply(new BigDecimal(all.size())).setScale(0, RoundingMode.UP).intValue();
      assertHolds(requireNonNull(quantile), all.get(Math.max(1, rank) - 1));
    }
  }

  @Example
  void theHighestAreListedBesidesThoseThatAreWanted() {
    Combiner sum = begin(new KeyTable(), Combination.SUM, Listing.ALL);
    for (int number : List.of(3, 8, 1, 9, 5, 7, 2, 6, 4)) {
      sum.add(KeyedSummary.of(KeyedValue.of(Key.of("k" + number), number, number)));
    }

    KeyedSummary summary =
        sum.summary(Listing.of(2, Set.of(Key.of("k9"), Key.of("k2")), Range.ALL));

    assertThat(summary.listed()).map(KeyedValue::lo).containsExactly(9.0, 8.0, 7.0, 2.0);
    assertThat(summary.unlisted()).isEqualTo(KeyedValue.perhaps(Key.NONE, 1, 6));
  }

  @Example
  void wholeNumbersStayExact() {
    Combiner sum = begin(new KeyTable(), Combination.SUM, Listing.ALL);
    Combiner distribution = begin(new KeyTable(), Combination.DISTRIBUTION, Listing.ALL);
    for (int server = 1; server <= 100; server++) {
      sum.addServer(KeyTable.NONE, server, server);
      distribution.addServer(KeyTable.NONE, server, server);
    }

    assertThat(sum.summary(Listing.ALL).listed())
        .containsExactly(new KeyedValue(Key.NONE, 5_050, 5_050, 100, 100));
    assertThat(new Distribution(distribution.summary(Listing.ALL)).quantile(new BigDecimal("0.07")))
        .isEqualTo(new KeyedValue(Key.NONE, 7, 7, 100, 100));
  }

  private static void assertHolds(KeyedValue value, BigDecimal truth) {
    assertThat(
            value.lo() == Double.NEGATIVE_INFINITY
                || truth.compareTo(new BigDecimal(value.lo())) >= 0)
        .as("%s is not above %s", value, truth)
        .isTrue();
    assertThat(
            value.hi() == Double.POSITIVE_INFINITY
                || truth.compareTo(new BigDecimal(value.hi())) <= 0)
        .as("%s is not below %s", value, truth)
        .isTrue();
  }

  @Example
  void aRankingMakesKeysOnlyForTheSeriesThatItLists() {
    KeyTable keys = new KeyTable();
    Listing listing = Listing.of(2, Set.of(Key.of("s0", "k0")), Range.ALL);
    Combiner ranking = begin(keys, Combination.HIGHEST, listing);
    for (int server = 0; server < 100; server++) {
      List<KeyedValue> values = new ArrayList<>();
      for (int series = 0; series < 100; series++) {
        values.add(
            KeyedValue.of(Key.of("k" + series), 100 * server + series, 100 * server + series));
      }
      ranking.addServer(keys.numberOf(Key.of("s" + server)), rowOf(values), 0);
    }

    KeyedSummary summary = ranking.summary(listing);

    assertThat(summary.listed()).map(KeyedValue::lo).containsExactly(9_999.0, 9_998.0, 0.0);
    assertThat(summary.unlisted()).isEqualTo(KeyedValue.perhaps(Key.NONE, 1, 9_997));
    assertThat(keys.size()).isEqualTo(1 + 100 + 100 + 3);
  }

  @Example
  void aCombinerKeepsNothingOfItsLastSubject() {
    KeyTable keys = new KeyTable();
    Combiner sum = begin(keys, Combination.SUM, Listing.ALL);
    KeyedSummary next = KeyedSummary.of(KeyedValue.of(Key.of("a"), 2, 2));
    sum.add(new KeyedSummary(next.listed(), KeyedValue.perhaps(Key.NONE, 0, 1)));

    sum.begin(keys, Combination.SUM, Listing.ALL);
    sum.add(next);

    assertThat(sum.uncut()).isEqualTo(next);
  }

  private static Combiner begin(KeyTable keys, Combination combination, Listing listing) {
    Combiner combiner = new Combiner();
    combiner.begin(keys, combination, listing);
    return combiner;
  }

  private static Rows rowOf(List<KeyedValue> values) {
    Rows rows = new Rows(new KeyTable());
    new KeyedSummary(values, null).copyTo(rows, 0);
    return rows;
  }
}
