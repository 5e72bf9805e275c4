package io.leeway.cli;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Makes text that a server chose safe to print: it cannot move the cursor or forge a line. */
public final class TerminalText {
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private TerminalText() {}

  /** Spells out each control character as JSON would. */
  public static String escape(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0))));
  }

  /** The same, but it keeps the ends of lines. */
  public static String escapeLines(String text) {
    return Arrays.stream(text.split("\\r?\\n", -1))
        .map(TerminalText::escape)
        .collect(Collectors.joining(System.lineSeparator()));
  }
}
