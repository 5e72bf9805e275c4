package io.leeway.protocol.expression;

import io.leeway.protocol.expression.Regex.Anchor;
import io.leeway.protocol.expression.Regex.Instruction;
import io.leeway.protocol.expression.Regex.Save;
import io.leeway.protocol.expression.Regex.Split;
import io.leeway.protocol.expression.Regex.Take;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns a pattern into a {@link Regex} by Thompson's construction. It takes {@code . | () (?:) []
 * [^] * + ? {n,m} ^ $ \d \s \w \D \S \W}, lazy repeats, escaped punctuation and a leading {@code
 * (?i)} for ASCII letters. It refuses all else, so no pattern means one thing here and another in
 * RE2. As in Prometheus 3, a dot matches a line feed too.
 */
final class RegexCompiler {
  private static final int MAX_INSTRUCTIONS = 1_000;
  private static final int MAX_GROUPS = 20;
  private static final Pattern REPEAT =
      Pattern.compile("[*+?]|\\{(0|[1-9]\\d{0,8})(,(0|[1-9]\\d{0,8})?)?}");

  private final String pattern;
  private final boolean ignoringCase;
  private int at;
  private int groups;
  private int depth;

  RegexCompiler(String pattern) {
    this.pattern = pattern;
    this.ignoringCase = skip("(?i)");
  }

  Regex compile() {
    require(pattern.length() <= MAX_INSTRUCTIONS, "it is too long");
    List<Instruction> program = captured();
    require(at == pattern.length(), "a ) has no (");
    return new Regex(program, groups);
  }

  private List<Instruction> captured() {
    int group = groups++;
    require(group <= MAX_GROUPS, "it has too many groups; write (?: for (");
    return join(List.of(new Save(2 * group)), alternatives(), List.of(new Save(2 * group + 1)));
  }

  private List<Instruction> alternatives() {
    List<Instruction> code = sequence();
    while (skip("|")) {
      List<Instruction> other = sequence();
      Split over = new Split(other.size() + 1, other.size() + 1);
      code = join(List.of(new Split(1, code.size() + 2)), code, join(List.of(over), other));
    }
    return code;
  }

  private List<Instruction> sequence() {
    List<Instruction> code = List.of();
    while (at < pattern.length() && !sees("|") && !sees(")")) {
      require(!repeatAhead().lookingAt(), "there is nothing to repeat");
      code = join(code, repeated(atom()));
    }
    return code;
  }

  private Matcher repeatAhead() {
    return REPEAT.matcher(pattern).region(at, pattern.length());
  }

  private List<Instruction> repeated(List<Instruction> atom) {
    Matcher repeat = repeatAhead();
    if (!repeat.lookingAt()) {
      return atom;
    }
    at = repeat.end();
    List<Instruction> optional = join(List.of(choice(1, atom.size() + 1)), atom);
    List<Instruction> many = join(atom, List.of(choice(-atom.size(), 1)));
    List<Instruction> any = join(List.of(choice(1, many.size() + 1)), many);
    skip("?");
    return switch (repeat.group()) {
      case "?" -> optional;
      case "+" -> many;
      case "*" -> any;
      default -> counted(repeat, atom, optional, any);
    };
  }

  private List<Instruction> counted(
      Matcher repeat, List<Instruction> atom, List<Instruction> optional, List<Instruction> any) {
    int least = Integer.parseInt(repeat.group(1));
    if (repeat.group(2) == null) {
      return copies(atom, least);
    }
    if (repeat.group(3) == null) {
      return join(copies(atom, least), any);
    }
    return join(copies(atom, least), copies(optional, Integer.parseInt(repeat.group(3)) - least));
  }

  /** A repeat prefers to go on, unless a ? follows it. */
  private Split choice(int again, int done) {
    return sees("?") ? new Split(done, again) : new Split(again, done);
  }

  private List<Instruction> atom() {
    if (skip("(")) {
      return group();
    }
    if (skip("^")) {
      return List.of(Anchor.START);
    }
    if (skip("$")) {
      return List.of(Anchor.END);
    }
    if (skip(".")) {
      return List.of(new Take(any -> true));
    }
    if (skip("[")) {
      return List.of(new Take(bracketed()));
    }
    if (seesNamedSet()) {
      return List.of(new Take(namedSet()));
    }
    int only = literal();
    return List.of(new Take(inEitherCase(character -> character == only, only)));
  }

  private List<Instruction> group() {
    depth++;
    require(depth <= MAX_GROUPS, "its groups are nested too deeply");
    require(!sees("?") || sees("?:"), "(? is supported only as (?: and as (?i) at the start");
    List<Instruction> code = skip("?:") ? alternatives() : captured();
    require(skip(")"), "a ( has no )");
    depth--;
    return code;
  }

  /** A test of one character takes about as long however many members the set has. */
  private IntPredicate bracketed() {
    boolean negated = skip("^");
    Map<Character, IntPredicate> named = new HashMap<>();
    NavigableMap<Integer, Integer> ranges = new TreeMap<>();
    do {
      require(!sees("[:"), "write the characters of [:name:] as ranges");
      if (seesNamedSet()) {
        named.put(pattern.charAt(at + 1), namedSet());
      } else {
        int first = literal();
        int last = !sees("-]") && skip("-") ? literal() : first;
        require(first <= last, "a range runs backwards");
        ranges.merge(first, last, Math::max);
      }
    } while (!skip("]"));
    IntPredicate set = named.values().stream().reduce(anyOf(ranges), IntPredicate::or);
    return negated ? set.negate() : set;
  }

  /** Each range is first extended as far as those before it reach, so one lookup will do. */
  private IntPredicate anyOf(NavigableMap<Integer, Integer> lastByFirst) {
    int furthest = -1;
    for (Map.Entry<Integer, Integer> range : lastByFirst.entrySet()) {
      furthest = Math.max(furthest, range.getValue());
      range.setValue(furthest);
    }
    IntPredicate exact =
        character -> {
          Map.Entry<Integer, Integer> range = lastByFirst.floorEntry(character);
          return range != null && character <= range.getValue();
        };
    return inEitherCase(exact, furthest);
  }

  private IntPredicate inEitherCase(IntPredicate exact, int highest) {
    require(!ignoringCase || highest < 0x80, "(?i) works only with ASCII");
    return ignoringCase ? exact.or(it -> isLetter(it) && exact.test(it ^ ('a' - 'A'))) : exact;
  }

  private boolean seesNamedSet() {
    return sees("\\") && at + 1 < pattern.length() && "dswDSW".indexOf(pattern.charAt(at + 1)) >= 0;
  }

  private IntPredicate namedSet() {
    char name = pattern.charAt(at + 1);
    at += 2;
    IntPredicate set =
        switch (Character.toLowerCase(name)) {
          case 'd' -> RegexCompiler::isDigit;
          case 's' -> character -> " \t\n\f\r".indexOf(character) >= 0;
          default -> character -> isDigit(character) || isLetter(character) || character == '_';
        };
    return Character.isUpperCase(name) ? set.negate() : set;
  }

  private int literal() {
    boolean escaped = skip("\\");
    require(at < pattern.length(), "it ends too soon");
    int character = pattern.codePointAt(at);
    at += Character.charCount(character);
    require(
        !escaped || (character < 0x80 && !isLetter(character) && !isDigit(character)),
        "\\" + Character.toString(character) + " is not supported");
    return character;
  }

  private static boolean isDigit(int character) {
    return '0' <= character && character <= '9';
  }

  private static boolean isLetter(int character) {
    return character < 0x80 && Character.isLetter(character);
  }

  private List<Instruction> copies(List<Instruction> code, int count) {
    require(count >= 0 && count <= MAX_INSTRUCTIONS, "a count of repeats is out of range");
    List<Instruction> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      all.addAll(code);
      checkSize(all);
    }
    return all;
  }

  @SafeVarargs
  private List<Instruction> join(List<Instruction>... pieces) {
    List<Instruction> all = new ArrayList<>();
    for (List<Instruction> piece : pieces) {
      all.addAll(piece);
    }
    checkSize(all);
    return all;
  }

  private void checkSize(List<Instruction> code) {
    require(code.size() <= MAX_INSTRUCTIONS, "it costs too much to match; shorten it");
  }

  private boolean sees(String text) {
    return pattern.startsWith(text, at);
  }

  private boolean skip(String text) {
    boolean seen = sees(text);
    at += seen ? text.length() : 0;
    return seen;
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException("the pattern " + Texts.quoted(pattern) + ": " + problem);
    }
  }
}
