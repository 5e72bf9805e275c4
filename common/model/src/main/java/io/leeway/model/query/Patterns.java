package io.leeway.model.query;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.leeway.protocol.expression.Regex;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Compiles regular expressions, within a limit on their cost. RE2 takes time in proportion to the
 * text and to the compiled program, but it unrolls counted repeats, so a short pattern can make a
 * program that fills the heap. Every coordinator compiles every query, and runs it over the roster.
 */
public final class Patterns {
  private static final int MAX_INSTRUCTIONS = 400;
  private static final int MAX_CHARACTERS = 400;

  /** What may be compiled in order to count its instructions. The estimate is far from tight. */
  private static final double MAX_ESTIMATE = 50_000;

  /** A query thus has no more patterns than a zone remembers. */
  private static final long LEAST_STEPS = 1_600;

  private static final long STEPS_PER_CHARACTER = 25;
  private static final long STEPS_PER_UNICODE_CLASS = 1_200;
  private static final long UNROLLED_PER_STEP = 8;

  private static final Pattern COUNTED_REPEAT = Pattern.compile("\\{(\\d*,)?(\\d+),?\\}");
  private static final Pattern IGNORING_CASE = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern BEYOND_ASCII = Pattern.compile("[^[:ascii:]]|\\\\x\\{");

  /**
   * A test of whole values.
   *
   * @param instructions the most steps that it takes for each character; 0 if it is a mere lookup
   */
  record Compiled(Predicate<String> matches, int instructions) {}

  private Patterns() {}

  /**
   * What it would cost to compile, judged from its text. RE2/J sorts the hundreds of ranges of a
   * Unicode class, such as {@code \pL}, again for each mention.
   */
  public static long stepsToCompile(String pattern) {
    if (Regex.textsOf(pattern) != null) {
      return 0;
    }
    int unicodeClasses = pattern.split("\\\\[pP]", -1).length - 1;
    return LEAST_STEPS
        + STEPS_PER_CHARACTER * pattern.length()
        + STEPS_PER_UNICODE_CLASS * unicodeClasses
        + (long) Math.min(MAX_ESTIMATE, unrolledSize(pattern)) / UNROLLED_PER_STEP;
  }

  /** Throws {@link PatternSyntaxException} if it is wrong, or costs too much. */
  static Compiled compile(String pattern) {
    Set<String> listed = Regex.textsOf(pattern);
    if (listed != null) {
      return new Compiled(listed::contains, 0);
    }
    Pattern compiled = withinLimits(pattern);
    return new Compiled(compiled::matches, compiled.programSize());
  }

  /** Before protocol version 11, a list in brackets was compiled like any other pattern. */
  static int formerInstructions(String pattern) {
    return pattern.startsWith("(") && Regex.textsOf(pattern) != null
        ? Pattern.compile(pattern).programSize()
        : compile(pattern).instructions();
  }

  /** Throws {@link PatternSyntaxException} if the pattern is wrong, or costs too much. */
  public static Pattern withinLimits(String pattern) {
    if (pattern.length() > MAX_CHARACTERS || unrolledSize(pattern) > MAX_ESTIMATE) {
      throw tooCostly();
    }
    // RE2/J loops for ever over the cases of letters that the JDK knows and its own tables do not.
    if (IGNORING_CASE.matcher(pattern).find() && BEYOND_ASCII.matcher(pattern).find()) {
      throw new PatternSyntaxException("(?i) works only with ASCII; write both cases, as in [éÉ]");
    }
    Pattern compiled = Pattern.compile(pattern);
    if (compiled.programSize() > MAX_INSTRUCTIONS) {
      throw tooCostly();
    }
    return compiled;
  }

  /**
   * Errs on the high side, with no need to parse. A repeat can contain another only if it follows a
   * group or the \E that ends a quotation, so only those multiply.
   */
  private static double unrolledSize(String pattern) {
    double nested = 1;
    double innermost = 1;
    for (com.google.re2j.Matcher repeat = COUNTED_REPEAT.matcher(pattern); repeat.find(); ) {
      double count = Math.max(1, Double.parseDouble(repeat.group(2)));
      if (pattern.startsWith(")", repeat.start() - 1)
          || pattern.startsWith("\\E", repeat.start() - 2)) {
        nested *= count;
      } else {
        innermost = Math.max(innermost, count);
      }
    }
    return pattern.length() * nested * innermost;
  }

  private static PatternSyntaxException tooCostly() {
    return new PatternSyntaxException(
        "it costs too much to match; shorten it, use * or + for counted repeats, or list the values as a|b|c");
  }
}
