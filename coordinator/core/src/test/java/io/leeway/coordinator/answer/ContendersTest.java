package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ContendersTest {
  private static final double OPEN = Double.POSITIVE_INFINITY;

  private final Query query =
      Query.parse("topk(3, sum by (customer) (rate(sent[10s]))) within 5% tolerate 5 missing");
  private final Random random = new Random(1);

  @Test
  void aRankingOfOnlyTheContendersIsThatOfAllTheKeys() {
    int shortened = 0;
    for (int trial = 0; trial < 3_000; trial++) {
      KeyedSummary reported = anyValues();
      MissingMembers missing = new MissingMembers(random.nextInt(2), List.of());
      KeyedValue ofMissing =
          new KeyedValue(Key.NONE, random.nextBoolean() ? 0 : -OPEN, anyOf(30, OPEN), 0, 1);
      KeyedSummary all =
          missing.count() == 0 ? reported : reported.withUnlisted(Combination.SUM, ofMissing);
      TermResult term = resultOf(reported, all, missing);
      // Keys that are not shared are all read.
      TermResult whole =
          resultOf(reported, new KeyedSummary(all.listed(), all.unlisted()), missing);

      assertThat(evaluate(term)).isEqualTo(evaluate(whole));
      shortened += Contenders.of(term, query.expression()).overAll().size() < all.size() ? 1 : 0;
    }
    assertThat(shortened).isGreaterThan(1_000);
  }

  private Result evaluate(TermResult term) {
    return Evaluation.of(query, List.of(term), term.members(), true, WorkMeter.unlimited())
        .result();
  }

  private static TermResult resultOf(
      KeyedSummary reported, KeyedSummary all, MissingMembers missing) {
    TermSummary summary =
        new TermSummary(10, Combination.SUM, reported, Double.NaN, false, List.of());
    return new TermResult(0, 10 + missing.count(), summary, missing, true, all, reported);
  }

  private KeyedSummary anyValues() {
    List<KeyedValue> listed = new ArrayList<>();
    for (int key = random.nextInt(40); key >= 0; key--) {
      double lo = random.nextInt(40);
      double hi = random.nextInt(30) == 0 ? anyOf(-0x1p1023, OPEN) : lo + random.nextInt(6);
      boolean mayBeNaN = hi < lo || random.nextInt(30) == 0;
      listed.add(
          new KeyedValue(Key.of("c" + key), mayBeNaN ? -OPEN : lo, hi, random.nextInt(4), 3));
    }
    return new KeyedSummary(
        listed, new KeyedValue(Key.NONE, 0, random.nextInt(50), 0, random.nextInt(2)));
  }

  private double anyOf(double one, double other) {
    return random.nextBoolean() ? one : other;
  }
}
