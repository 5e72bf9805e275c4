package io.leeway.cli.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.scanner.Scanner;
import org.yaml.snakeyaml.scanner.ScannerImpl;
import org.yaml.snakeyaml.tokens.ScalarToken;
import org.yaml.snakeyaml.tokens.Token;

/**
 * Respells what Prometheus's reader of YAML accepts and SnakeYAML does not: a tab between tokens,
 * and an escaped apostrophe.
 */
final class GoYaml {
  private static final Pattern AFTER_INDENTATION = Pattern.compile("\\S.*");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(')|(\\\\.)");

  private GoYaml() {}

  /** A masked copy of the same length shows where the scalars are, whose tabs must stay. */
  static String respelt(String text, LoaderOptions options) {
    String spaced = withoutTabs(text);
    Scanner tokens = new ScannerImpl(new StreamReader(unescaped(spaced, "_")), options);
    int[] written = text.codePoints().toArray();
    int[] between = spaced.codePoints().toArray();
    StringBuilder result = new StringBuilder();
    int copied = 0;
    while (!tokens.checkToken(Token.ID.StreamEnd)) {
      if (tokens.getToken() instanceof ScalarToken token) {
        int start = token.getStartMark().getIndex();
        int end = token.getEndMark().getIndex();
        String scalar = new String(written, start, end - start);
        result.append(new String(between, copied, start - copied));
        result.append(
            token.getStyle() == ScalarStyle.DOUBLE_QUOTED ? unescaped(scalar, "") : scalar);
        copied = end;
      }
    }
    return result.append(new String(between, copied, between.length - copied)).toString();
  }

  /** A tab may indent only JSON. */
  private static String withoutTabs(String text) {
    return text.stripLeading().startsWith("{")
        ? text.replace('\t', ' ')
        : AFTER_INDENTATION
            .matcher(text)
            .replaceAll(line -> Matcher.quoteReplacement(line.group().replace('\t', ' ')));
  }

  private static String unescaped(String text, String forBackslash) {
    return ESCAPE.matcher(text).replaceAll(it -> it.group(1) == null ? "$2" : forBackslash + "'");
  }
}
