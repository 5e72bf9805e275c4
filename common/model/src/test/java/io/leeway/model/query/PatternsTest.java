package io.leeway.model.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatternsTest {
  private static final List<String> VALUES =
      List.of("", "a", "b", "ab", "a.b", "axb", "a|b", "a\\", "7", "eu-west", "ams-012", "é");

  static List<String> costly() {
    return List.of(
        "((a{1000}){1000}){1000}",
        "((a{1,1000}){1000,}){0,1000}",
        "a{1000}\\Q\\E{1000}\\Q\\E{1000}",
        "a{1000}(?i){1000}(?i){1000}",
        "(.?){900}",
        "(?i)" + "\\PL|".repeat(97),
        "(".repeat(5_000) + ")".repeat(5_000));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("costly")
  void aCostlyPatternIsRefusedWithAdvice(String pattern) {
    assertThatThrownBy(() -> Query.parse("sum(load{id=~'" + pattern + "'}) within 1"))
        .isInstanceOf(QuerySyntaxException.class)
        .hasMessageContainingAll("column 14", "costs too much", "a|b|c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "a|b",
        "a||é",
        "(a|a\\.b)",
        "(a)|(b)",
        "()",
        "a\\.b|a\\|b|a\\\\",
        "a.b",
        "\\d",
        "eu-.*",
        "(?i)A|B",
        "[a-z]{3}-\\d{3}",
        "[0-9a-f]{8}-([0-9a-f]{4}-){3}[0-9a-f]{12}",
        "(\\d{1,3}\\.){3}\\d{1,3}"
      })
  void anOrdinaryPatternMeansWhatItDoesInRe2(String pattern) {
    assertThat(VALUES.stream().filter(Patterns.compile(pattern).matches()))
        .containsExactlyElementsOf(
            VALUES.stream().filter(Pattern.compile(pattern)::matches).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?i)\u1c80", "(?si:[a-\uffe0])", "(?i)[a-\\x{2000}]"})
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void ignoringCaseCannotHangTheCompiler(String pattern) {
    assertThatThrownBy(() -> Patterns.compile(pattern)).hasMessageContaining("only with ASCII");
  }

  @Test
  void patternsThatAreEachCheapAreLimitedTogetherUnlessTheyWereStored() {
    String matchers =
        IntStream.range(0, 16).mapToObj(n -> "l" + n + "=~'\\pL\\pN'").collect(joining(","));
    String one = "sum(load{" + matchers + "})";

    assertThat(Query.parse(one + " within 1")).isNotNull();
    assertThatThrownBy(() -> Query.parse(one + " / " + one + " within 1"))
        .hasMessageContaining("costs too much to compile");
    assertThat(Query.parseStored(one + " / " + one + " within 1")).isNotNull();
  }

  @Test
  void aPlainListMayBeLong() {
    String list = IntStream.range(0, 2_000).mapToObj(number -> "s" + number).collect(joining("|"));

    assertThat(Patterns.compile(list).matches()).accepts("s0", "s1999").rejects("s2000", "");
    assertThat(Patterns.compile("(" + list + ")").matches())
        .accepts("s0", "s1999")
        .rejects("(s0", "");
  }

  @Test
  void aSelectorHasOnlySoManyMatchers() {
    String matchers = IntStream.range(0, 17).mapToObj(n -> "l" + n + "='x'").collect(joining(","));

    assertThatThrownBy(() -> Query.parse("sum(load{" + matchers + "}) within 1"))
        .hasMessageContaining("at most 16 matchers");
  }
}
