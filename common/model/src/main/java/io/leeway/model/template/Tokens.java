package io.leeway.model.template;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a template's text as plain words and actions in turn, and each action as tokens. */
final class Tokens {
  private static final Pattern OPENING = Pattern.compile("\\{\\{(-\\s)?");
  private static final Pattern CLOSING =
      Pattern.compile("(?s)(?:/\\*.*?\\*/)?(?:\\s++-}}\\s*|\\s*+}})");
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\s*+(\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*+`|:=|[=|(),]"
              + "|[-+]?\\.?\\d[\\d.]*+(?:[eE][-+]?\\d++)?|[$.\\w]++)");
  private static final Pattern BYTE = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|([0-3][0-7]{2}))");
  private static final Pattern ESCAPE =
      Pattern.compile("(?:" + BYTE + ")++|\\\\(?:u\\p{XDigit}{4}|U000\\p{XDigit}{5}|.)");

  private final String text;
  private final List<String> action = new ArrayList<>();
  private int position;
  private int taken;

  Tokens(String text) {
    this.text = text;
  }

  /** Returns the words before the next action, and moves on to that action's tokens. */
  String wordsBeforeAction() {
    expect("");
    action.clear();
    taken = 0;
    Matcher opening = OPENING.matcher(text);
    boolean isFound = opening.find(position);
    String words = text.substring(position, isFound ? opening.start() : text.length());
    position = isFound ? opening.end() : text.length();
    if (isFound) {
      readAction();
    }
    return isFound && opening.group(1) != null ? words.stripTrailing() : words;
  }

  boolean isAtEnd() {
    return position == text.length() && action.isEmpty();
  }

  /** Returns a token that has not been taken yet, or the empty text past the action's end. */
  String peek(int ahead) {
    return taken + ahead < action.size() ? action.get(taken + ahead) : "";
  }

  String next() {
    String token = peek(0);
    taken++;
    return token;
  }

  boolean take(String token) {
    boolean isNext = peek(0).equals(token);
    taken += isNext ? 1 : 0;
    return isNext;
  }

  void expect(String token) {
    if (!take(token)) {
      throw new IllegalArgumentException(
          "expected %s, but found %s".formatted(spell(token), spell(peek(0))));
    }
  }

  static String unquoted(String token) {
    String inside = token.substring(1, token.length() - 1);
    return token.startsWith("`")
        ? inside
        : ESCAPE
            .matcher(inside)
            .replaceAll(found -> Matcher.quoteReplacement(unescaped(found.group())));
  }

  private static String unescaped(String escape) {
    if (BYTE.matcher(escape).lookingAt()) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      BYTE.matcher(escape).results().forEach(one -> bytes.write(byteOf(one)));
      return bytes.toString(UTF_8);
    } else if (escape.length() > 3) {
      return Character.toString(Integer.parseInt(escape.substring(2), 16));
    }
    int control = "abfnrtv".indexOf(escape.charAt(1));
    return control < 0 ? escape.substring(1) : "\7\b\f\n\r\t\13".substring(control, control + 1);
  }

  private static int byteOf(MatchResult escape) {
    return escape.group(1) == null
        ? Integer.parseInt(escape.group(2), 8)
        : Integer.parseInt(escape.group(1), 16);
  }

  private void readAction() {
    Matcher closing = CLOSING.matcher(text);
    Matcher token = TOKEN.matcher(text);
    while (!closing.region(position, text.length()).lookingAt()) {
      if (!token.region(position, text.length()).lookingAt()) {
        throw new IllegalArgumentException(
            "expected }}, but found \"%.20s\"".formatted(text.substring(position)));
      }
      action.add(token.group(1));
      position = token.end();
    }
    position = closing.end();
  }

  private String spell(String token) {
    if (token.isEmpty()) {
      return isAtEnd() ? "the end of the text" : "}}";
    }
    return '"' + token + '"';
  }
}
