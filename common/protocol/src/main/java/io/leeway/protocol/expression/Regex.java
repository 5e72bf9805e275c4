package io.leeway.protocol.expression;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression in the common part of RE2's syntax, matched against whole values. The JDK's
 * matcher can take exponential time, and the agent library has no dependencies. This one backtracks
 * but tries each instruction at most once at each position, as RE2's BitState does, so its time is
 * in proportion to the text times the program. Immutable.
 */
public final class Regex {
  /** One step of a program. Jumps are relative, so that a piece of a program can be copied. */
  sealed interface Instruction {}

  /** Takes one code point, if it is in the set. */
  record Take(IntPredicate set) implements Instruction {}

  /** Goes to {@code first}, and if that fails to {@code second}. */
  record Split(int first, int second) implements Instruction {}

  /** Notes the position: slot 2n is the start of group n, and 2n + 1 its end. */
  record Save(int slot) implements Instruction {}

  enum Anchor implements Instruction {
    START,
    END
  }

  private record Attempt(int step, int position, int[] saved) {}

  /** A meter is told as the steps are taken, so that it can end a long match by throwing. */
  private static final int STEPS_PER_READING = 600;

  private static final String SPECIAL = "\\.+*?()|[]{}^$";

  private final List<Instruction> program;
  private final int groups;

  Regex(List<Instruction> program, int groups) {
    this.program = List.copyOf(program);
    this.groups = groups;
  }

  /** Throws {@link IllegalArgumentException} if the pattern is wrong, or costs too much. */
  public static Regex compile(String pattern) {
    return new RegexCompiler(pattern).compile();
  }

  /** Returns a pattern that matches just these texts. */
  public static String anyOf(List<String> texts) {
    StringJoiner pattern = new StringJoiner("|");
    for (String text : texts) {
      StringBuilder escaped = new StringBuilder();
      text.chars()
          .forEach(
              next -> escaped.append(SPECIAL.indexOf(next) < 0 ? "" : "\\").append((char) next));
      pattern.add(escaped);
    }
    return pattern.toString();
  }

  /** Returns the texts of a pattern that only lists some, as {@link #anyOf} does, or else null. */
  static @Nullable Set<String> textsOf(String pattern) {
    Set<String> texts = new HashSet<>();
    StringBuilder text = new StringBuilder();
    boolean isEscaped = false;
    for (int at = 0; at < pattern.length(); at++) {
      char next = pattern.charAt(at);
      if (isEscaped == (SPECIAL.indexOf(next) >= 0)) {
        text.append(next);
        isEscaped = false;
      } else if (next == '|') {
        texts.add(text.toString());
        text.setLength(0);
      } else if (next == '\\') {
        isEscaped = true;
      } else {
        return null;
      }
    }
    texts.add(text.toString());
    return texts;
  }

  /** The length of its program, which the work of compiling it grows with. */
  public int size() {
    return program.size();
  }

  public boolean matches(String text) {
    return groups(text) != null;
  }

  /** The whole text and then each group's part of it, or null if it does not match. */
  public @Nullable List<String> groups(String text) {
    return groups(text, steps -> {});
  }

  /** Matches the text, and tells the meter of all the steps that it takes. */
  public @Nullable List<String> groups(String text, IntConsumer meter) {
    int[] unset = new int[2 * groups];
    BitSet tried = new BitSet();
    Deque<Attempt> attempts = new ArrayDeque<>();
    attempts.push(new Attempt(0, 0, unset));
    int steps = 0;
    while (!attempts.isEmpty()) {
      Attempt attempt = attempts.pop();
      int state = attempt.position() * (program.size() + 1) + attempt.step();
      if (attempt.step() == program.size()) {
        if (attempt.position() == text.length()) {
          meter.accept(steps % STEPS_PER_READING);
          return captured(text, attempt.saved());
        }
      } else if (!tried.get(state)) {
        tried.set(state);
        advance(attempt, text, attempts);
        if (++steps % STEPS_PER_READING == 0) {
          meter.accept(STEPS_PER_READING);
        }
      }
    }
    meter.accept(steps % STEPS_PER_READING);
    return null;
  }

  private void advance(Attempt attempt, String text, Deque<Attempt> attempts) {
    int step = attempt.step();
    int position = attempt.position();
    int[] saved = attempt.saved();
    Instruction instruction = program.get(step);
    if (instruction instanceof Take take) {
      if (position < text.length() && take.set().test(text.codePointAt(position))) {
        attempts.push(new Attempt(step + 1, text.offsetByCodePoints(position, 1), saved));
      }
    } else if (instruction instanceof Split split) {
      attempts.push(new Attempt(step + split.second(), position, saved));
      attempts.push(new Attempt(step + split.first(), position, saved));
    } else if (instruction instanceof Save save) {
      int[] changed = saved.clone();
      changed[save.slot()] = position;
      attempts.push(new Attempt(step + 1, position, changed));
    } else if (position == (instruction == Anchor.START ? 0 : text.length())) {
      attempts.push(new Attempt(step + 1, position, saved));
    }
  }

  private List<String> captured(String text, int[] saved) {
    String[] parts = new String[groups];
    Arrays.setAll(parts, group -> text.substring(saved[2 * group], saved[2 * group + 1]));
    return List.of(parts);
  }
}
