package io.leeway.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.leeway.protocol.expression.Regex;
import java.util.List;
import java.util.stream.Stream;

/** A pattern, a line feed and a value. Coordinators match with RE2/J, and agents must agree. */
final class RegexTarget implements Target {
  @Override
  public void accept(byte[] input) {
    String[] parts = new String(input, UTF_8).split("\n", 2);
    String value = parts[parts.length - 1];
    Regex own;
    Pattern reference;
    try {
      own = Regex.compile(parts[0]);
      reference = Pattern.compile(parts[0], Pattern.DOTALL);
    } catch (IllegalArgumentException | PatternSyntaxException refused) {
      return;
    }
    // Unlike RE2/J, the agent does not take the Kelvin sign for a K, or a long s for an S.
    if (value.chars().noneMatch(character -> character == '\u212A' || character == '\u017F')) {
      assertThat(own.matches(value)).isEqualTo(reference.matches(value));
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            "5..|4[0-2]\\d\n503", "(?i)^(?:sd|[^a-c\\s]){1,3}(x*?)+$\nSDx", "a\\.b{2,}\na.bb")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }
}
