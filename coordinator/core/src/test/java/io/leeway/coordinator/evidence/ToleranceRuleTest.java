package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Query;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Finding holders and last reports is dear, so a term of one value with servers to spare skips it.
 */
class ToleranceRuleTest {
  private static final class HoldersSought extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void oneHistogramIsJudgedByTheServersThatHaveIt() {
    assertThat(seeksHolders("le", 99)).isFalse();
  }

  @Test
  void fewServersOrSeveralHistogramsNeedTheirHolders() {
    assertThat(seeksHolders("le", 3)).isTrue();
    assertThat(seeksHolders("app, le", 99)).isTrue();
  }

  /** One of a hundred members is missing. None has the label "app" itself. */
  private static boolean seeksHolders(String by, int withSeries) {
    Query query =
        Query.parse(
                "histogram_quantile(0.9, sum by (%s) (rate(wait_bucket[10s]))) within 1"
                        .formatted(by)
                    + " tolerate 5% missing")
            .ofGroup(new TreeMap<>());
    KeyedSummary cells = KeyedSummary.of(new KeyedValue(Key.of(""), 1, 1, withSeries, withSeries));
    TermSummary summary = new TermSummary(99, Combination.SUM, cells, Double.NaN, true, List.of());
    TermResult term =
        new TermResult(0, 100, summary, new MissingMembers(1, List.of()), true, cells, cells);
    try {
      return new ToleranceRule(
              query,
              List.of(term),
              index -> {
                throw new HoldersSought();
              },
              List.of(),
              /* isNew= */ false)
          .hasShortTerm();
    } catch (HoldersSought e) {
      return true;
    }
  }
}
