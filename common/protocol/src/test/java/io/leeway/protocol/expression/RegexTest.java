package io.leeway.protocol.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexTest {
  private static final List<String> TEXTS =
      List.of("", "a", "aa", "aaaa", "500", "5000", "ext4", "TMPFS", "sda1", "a-b", "a.b", "é😀");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "5..",
        "ext[234]|xfs|",
        "(?i)tmpfs",
        "^(sd|vd)[a-z]+\\d*$",
        "a{2,3}",
        "a{2,}",
        "a{4}",
        "[^a]*",
        "[a-zb-c0-4\\d]+",
        "(?i)[^\\da-s]\\w*",
        "a[.-]b",
        "a\\.b",
        "(?:a*)*",
        "\\w+",
        "\\D?",
        ".."
      })
  void agreesWithTheJdk(String pattern) {
    for (String text : TEXTS) {
      assertThat(Regex.compile(pattern).matches(text)).as(text).isEqualTo(text.matches(pattern));
    }
  }

  @Test
  void groupsAreGreedyUnlessAskedNotToBe() {
    assertThat(Regex.compile("(.*):(.*)").groups("a:b:c")).containsExactly("a:b:c", "a:b", "c");
    assertThat(Regex.compile("(.*?):(.*)").groups("a:b:c")).containsExactly("a:b:c", "a", "b:c");
  }

  @Test
  void aPatternThatTakesABacktrackerYearsIsAnswered() {
    assertThat(Regex.compile("(a*){19}b").matches("a".repeat(1_000))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"(a", "a)", "*", "a**", "[a", "\\pL", "(?=a)", "(a{99}){99}", "a{3,2}"})
  void whatIsWrongUnsupportedOrCostlyIsRefused(String pattern) {
    assertThatIllegalArgumentException().isThrownBy(() -> Regex.compile(pattern));
  }
}
