package io.leeway.model.query;

import io.leeway.protocol.datagram.Names;
import java.math.BigDecimal;

/** A position in a query's text, and the tokens that can be read there. Skips white space. */
final class Cursor {
  private static final int LONGEST_NUMBER = 64;

  private final String text;
  private int position;

  Cursor(String text) {
    this.text = text;
  }

  /** Where the next token starts, counting from 1. */
  int column() {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
    return position + 1;
  }

  boolean atEnd() {
    return column() > text.length();
  }

  boolean takeSymbol(String symbol) {
    boolean present = text.startsWith(symbol, column() - 1);
    position += present ? symbol.length() : 0;
    return present;
  }

  void expectSymbol(String symbol) {
    if (!takeSymbol(symbol)) {
      throw expected('"' + symbol + '"');
    }
  }

  boolean takeWord(String word) {
    return nextWord().equals(word) && takeSymbol(word);
  }

  String identifier(String what) {
    String word = nextWord();
    if (word.isEmpty() || Character.isDigit(word.charAt(0))) {
      throw expected(what);
    }
    position += word.length();
    return word;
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

  /** A backslash before anything but a quote or a backslash is kept, so "\d" works as written. */
  String string(String what) {
    int opening = column();
    char quote = charAt(position);
    if (quote != '"' && quote != '\'') {
      throw expected(what);
    }
    StringBuilder value = new StringBuilder();
    for (position++; position < text.length(); position++) {
      char next = text.charAt(position);
      if (next == quote) {
        position++;
        return value.toString();
      }
      boolean escapes = next == '\\' && "\\\"'".indexOf(charAt(position + 1)) >= 0;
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
    return new QuerySyntaxException(column(), "expected " + what + ", but found " + found);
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
