package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Sensitivity;
import io.leeway.model.formula.Vector;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that are nested as deeply as is allowed. Work that doubles at each level never ends. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeepQueryTest {
  private static final Sample TWO = Sample.certain(Range.exactly(2));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sum(m)        | @ * 2                 | 90
          sum(m)        | 2 * (@)               | 45
          sum(m)        | 1 ^ 1 - (@)           | 30
          sum(m)        | -@                    | 30
          sum(m)        | @ > 1                 | 90
          sum(m)        | 1 < (@)               | 45
          sum(m)        | abs(@ + 1)            | 45
          sum(m)        | @ or vector(1)        | 45
          sum(m)        | vector(1) unless (@)  | 30
          sum(m)        | absent(@)             | 90
          sum(m)        | scalar(@) + 1         | 45
          sum(m)        | sum(@ or vector(0))   | 30
          sum(m)        | count(@ > 1)          | 45
          sum(m) by (k) | max(@ * 2) by (k)     | 45
          sum(m) by (k) | sum without (j) (@)   | 90
          m             | @ * 2                 | 30
          m             | @ > 1                 | 30
          """)
  void isReadAndEvaluated(String core, String wrapper, int depth) {
    Query query = Query.parse(nested(core, wrapper, depth) + " within 1%");
    Formula.Inputs inputs = inputsOf(query, Labels.NONE);

    assertThat(query.expression().formula().evaluate(inputs)).isNotNull();
    assertThat(query.expression().formula().labels()).hasSizeLessThan(2);
    assertThat(new Sensitivity(query.expression().formula(), inputs, any -> 1).results())
        .isNotNull();
  }

  @Test
  void nestedReplacementsCannotGrowALabelWithoutEnd() {
    String wrapper = "label_replace(@, 'k', '$1$1$1$1$1$1$1$1', 'k', '(.*)')";
    Query query = Query.parse(nested("sum(m) by (k)", wrapper, 19) + " within 1% series ()");
    Labels group = Labels.of(List.of("k"), List.of("x"));

    assertThat(query.expression().formula().evaluate(inputsOf(query, group)))
        .isEqualTo(new Vector(Map.of(), Sample.possible(null)));
  }

  /** If each group looked at all the groups that it matches, this would outlast the timeout. */
  @Test
  void manyGroupsAreMatchedWithManyInOnePass() {
    Query query = Query.parse("sum(m) by (k) and on () sum(n) by (k) within 1% series ()");
    Map<Labels, Sample> groups = new HashMap<>();
    for (int key = 0; key < 200_000; key++) {
      groups.put(Labels.of(List.of("k"), List.of("key-" + key)), TWO);
    }
    Formula.Inputs inputs = new Formula.Inputs(Collections.nCopies(2, new Vector(groups, null)), 0);

    assertThat(query.expression().formula().evaluate(inputs).listed()).hasSameSizeAs(groups);
  }

  @Test
  void nestedScalarsOfSeriesAreRefused() {
    assertThatThrownBy(() -> Query.parse(nested("m", "scalar(@)", 90) + " within 1%"))
        .hasMessageContaining("scalar(sum(...))");
  }

  private static Formula.Inputs inputsOf(Query query, Labels group) {
    int terms = query.expression().terms().size();
    return new Formula.Inputs(Collections.nCopies(terms, new Vector(Map.of(group, TWO), null)), 0);
  }

  private static String nested(String core, String wrapper, int depth) {
    String text = core;
    for (int level = 0; level < depth; level++) {
      text = wrapper.replace("@", text);
    }
    return text;
  }
}
