package io.leeway.protocol.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LabelReplaceTest {
  private static final Pattern REFERENCE = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+)|\\$)");
  private static final List<String> GROUPS = List.of("all", "$1", "\\");
  private static final String ALPHABET = "$$${}0123a_-\\é٣";

  @Test
  void referencesAreThoseThatTheirGrammarFinds() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(9), 0, ALPHABET.length())
          .forEach(index -> text.append(ALPHABET.charAt(index)));
      String expected =
          REFERENCE.matcher(text).replaceAll(found -> Matcher.quoteReplacement(valueOf(found)));

      assertThat(LabelReplace.expand(text.toString(), GROUPS)).as("%s", text).isEqualTo(expected);
    }
  }

  private static String valueOf(MatchResult reference) {
    String name = reference.group(1) != null ? reference.group(1) : reference.group(2);
    if (name == null) {
      return "$";
    }
    boolean exists = name.matches("\\d\\d?") && Integer.parseInt(name) < GROUPS.size();
    return exists ? GROUPS.get(Integer.parseInt(name)) : "";
  }
}
