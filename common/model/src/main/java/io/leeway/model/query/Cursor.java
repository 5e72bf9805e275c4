package io.leeway.model.query;

import io.leeway.protocol.datagram.Names;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A position in a query's text, and the tokens that can be read there. Skips white space and
 * comments.
 */
final class Cursor {
  private static final int LONGEST_NUMBER = 64;
  private static final Pattern OCTAL = Pattern.compile("[-+]?0+[1-7][0-7]+");

  /** After a backslash, each of these begins another character in PromQL. */
  private static final String PROMQL_ESCAPES = "abfnrtvxuU01234567";

  private static final BigDecimal LONGEST_DURATION_MS =
      BigDecimal.valueOf(Long.MAX_VALUE / 1_000_000);
  private static final Map<String, Duration> UNITS =
      Map.of(
          "ms", Duration.ofMillis(1),
          "s", Duration.ofSeconds(1),
          "m", Duration.ofMinutes(1),
          "h", Duration.ofHours(1),
          "d", Duration.ofDays(1),
          "w", Duration.ofDays(7),
          "y", Duration.ofDays(365));

  private final String text;
  private int position;

  Cursor(String text) {
    this.text = text;
  }

  /** Where the next token starts, counting from 1. */
  int column() {
    boolean inComment = false;
    while (position < text.length()) {
      char next = text.charAt(position);
      inComment = next == '#' || (inComment && next != '\n');
      // A query that is pasted from a web page may have no-break spaces.
      if (!inComment && !Character.isWhitespace(next) && !Character.isSpaceChar(next)) {
        break;
      }
      position++;
    }
    return position + 1;
  }

  boolean atEnd() {
    return column() > text.length();
  }

  boolean seesSymbol(String symbol) {
    return text.startsWith(symbol, column() - 1);
  }

  /** PromQL's keywords may be in any case. */
  boolean seesKeyword(String word) {
    return nextWord().equalsIgnoreCase(word);
  }

  /** Returns whether these words come next, and then the end or one of some keywords. */
  boolean seesClause(List<String> words, List<String> following) {
    int start = position;
    boolean present =
        words.stream().allMatch(this::takeKeyword)
            && (atEnd() || following.stream().anyMatch(this::seesKeyword));
    position = start;
    return present;
  }

  boolean seesNumber() {
    int start = column() - 1;
    return isDigit(start) || (charAt(start) == '.' && isDigit(start + 1));
  }

  boolean seesString() {
    return "\"'`".indexOf(charAt(column() - 1)) >= 0;
  }

  /** Moves past a symbol or a keyword that has been seen. */
  void skip(String seen) {
    position = column() - 1 + seen.length();
  }

  boolean takeSymbol(String symbol) {
    boolean present = seesSymbol(symbol);
    position += present ? symbol.length() : 0;
    return present;
  }

  void expectSymbol(String symbol) {
    if (!takeSymbol(symbol)) {
      throw expected('"' + symbol + '"');
    }
  }

  boolean takeKeyword(String word) {
    boolean present = seesKeyword(word);
    position += present ? word.length() : 0;
    return present;
  }

  /** Takes nothing unless an opening bracket follows the word. */
  boolean takeKeywordBeforeBracket(String word) {
    int start = position;
    boolean present = takeKeyword(word) && seesSymbol("(");
    position = present ? position : start;
    return present;
  }

  String identifier(String what) {
    String word = nextWord();
    if (word.isEmpty() || Character.isDigit(word.charAt(0))) {
      throw expected(what);
    }
    position += word.length();
    return word;
  }

  /** Reads the name of a metric or a label, which may be any text if it is in quotes. */
  String name(String what) {
    int column = column();
    String name = seesString() ? string(what) : identifier(what);
    if (name.isEmpty()) {
      throw new QuerySyntaxException(column, "expected " + what + ", but found an empty string");
    }
    return name;
  }

  BigDecimal number(String what) {
    int start = column() - 1;
    int end = skipDigits(skipSign(start));
    if (charAt(end) == '.') {
      end = skipDigits(end + 1);
    }
    if (Character.toLowerCase(charAt(end)) == 'e' && isDigit(skipSign(end + 1))) {
      end = skipDigits(skipSign(end + 1));
    }
    if (OCTAL.matcher(text.substring(start, end)).matches() && !Character.isLetter(charAt(end))) {
      throw expected(what + " without a leading zero, which makes it octal in PromQL");
    }
    try {
      BigDecimal number = new BigDecimal(text.substring(start, end));
      if (end - start > LONGEST_NUMBER || Math.abs(number.scale()) > LONGEST_NUMBER) {
        throw expected(what + " of a sensible size");
      }
      position = end;
      return number;
    } catch (NumberFormatException e) {
      throw expected(what);
    }
  }

  /** Such as 450ms, 1.5s or 1h30m. It is rounded down to milliseconds. */
  Duration duration() {
    return duration(BigDecimal.ONE);
  }

  Duration durationOrZero() {
    return duration(BigDecimal.ZERO);
  }

  private Duration duration(BigDecimal leastMs) {
    int column = column();
    BigDecimal millis = BigDecimal.ZERO;
    do {
      millis = millis.add(number("a time, such as 450ms or 10s").multiply(millisInUnit()));
    } while (isDigit(position));
    if (millis.compareTo(leastMs) < 0 || millis.compareTo(LONGEST_DURATION_MS) > 0) {
      throw new QuerySyntaxException(
          column, "expected a time that is positive, and of a sensible size");
    }
    return Duration.ofMillis(millis.longValue());
  }

  private BigDecimal millisInUnit() {
    int start = column() - 1;
    int end = start;
    while (Character.isLetter(charAt(end))) {
      end++;
    }
    Duration unit = UNITS.get(text.substring(start, end));
    if (unit == null) {
      throw expected("a unit: ms, s, m, h or d");
    }
    position = end;
    return BigDecimal.valueOf(unit.toMillis());
  }

  /**
   * A backslash before anything but a quote or a backslash is kept, so "\d" works as written. One
   * that PromQL would read as another character is refused. Between backquotes, all are kept.
   */
  String string(String what) {
    int opening = column();
    char quote = charAt(position);
    if (!seesString()) {
      throw expected(what);
    }
    StringBuilder value = new StringBuilder();
    for (position++; position < text.length(); position++) {
      char next = text.charAt(position);
      if (next == quote) {
        position++;
        return value.toString();
      }
      if (quote != '`' && next == '\\' && PROMQL_ESCAPES.indexOf(charAt(position + 1)) >= 0) {
        throw new QuerySyntaxException(
            position + 1,
            "this escape is not supported: write the character itself, or double the backslash");
      }
      boolean escapes = quote != '`' && next == '\\' && "\\\"'".indexOf(charAt(position + 1)) >= 0;
      value.append(escapes ? text.charAt(++position) : next);
    }
    throw new QuerySyntaxException(opening, "this string has no closing " + quote);
  }

  QuerySyntaxException expected(String what) {
    String word = nextWord();
    String found =
        atEnd()
            ? "the end"
            : '"' + (word.isEmpty() ? String.valueOf(charAt(position)) : word) + '"';
    String advice = seesSymbol("$") ? "; replace the dashboard's variable with a value" : "";
    return new QuerySyntaxException(column(), "expected " + what + ", but found " + found + advice);
  }

  private String nextWord() {
    int start = column() - 1;
    int end = start;
    while (Names.isIdentifierPart(charAt(end))) {
      end++;
    }
    return text.substring(start, end);
  }

  private int skipSign(int from) {
    return charAt(from) == '-' || charAt(from) == '+' ? from + 1 : from;
  }

  private int skipDigits(int from) {
    int end = from;
    while (isDigit(end)) {
      end++;
    }
    return end;
  }

  private boolean isDigit(int index) {
    return charAt(index) >= '0' && charAt(index) <= '9';
  }

  private char charAt(int index) {
    return index < text.length() ? text.charAt(index) : '\0';
  }
}
