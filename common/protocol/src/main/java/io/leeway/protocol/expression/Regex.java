package io.leeway.protocol.expression;

import java.util.Arrays;
import java.util.BitSet;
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

  /** A meter is told as the steps are taken, so that it can end a long match by throwing. */
  private static final int STEPS_PER_READING = 600;

  private static final String SPECIAL = "\\.+*?()|[]{}^$";

  private final Instruction[] program;
  private final int groups;

  Regex(List<Instruction> program, int groups) {
    this.program = program.toArray(Instruction[]::new);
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

  /**
   * Returns the texts of a pattern that only lists some, as {@link #anyOf} does, or else null. The
   * list may be in brackets, as Grafana writes it.
   */
  public static @Nullable Set<String> textsOf(String written) {
    boolean isBracketed = written.startsWith("(") && written.endsWith(")");
    String pattern = isBracketed ? written.substring(1, written.length() - 1) : written;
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
    return isEscaped ? null : texts;
  }

  /** The length of its program, which the work of compiling it grows with. */
  public int size() {
    return program.length;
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
    Search search = new Search(text);
    int steps = 0;
    for (boolean goesOn = true; goesOn || search.backtrack(); ) {
      if (search.hasMatched()) {
        meter.accept(steps % STEPS_PER_READING);
        return captured(text, search.saved);
      }
      goesOn = search.isNewHere();
      if (goesOn && ++steps % STEPS_PER_READING == 0) {
        meter.accept(STEPS_PER_READING);
      }
      goesOn = goesOn && search.advance();
    }
    meter.accept(steps % STEPS_PER_READING);
    return null;
  }

  /** One match under way, whose steps allocate nothing. */
  private final class Search {
    final String text;
    final int[] saved = new int[2 * groups];
    final BitSet tried = new BitSet();
    int step;
    int position;

    /** Each pair is a step and a position to try, or a slot's complement and its earlier value. */
    int[] stack = new int[16];

    int depth;

    Search(String text) {
      this.text = text;
    }

    boolean hasMatched() {
      return step == program.length && position == text.length();
    }

    /** Returns whether there is an instruction here that it has not tried at this position. */
    boolean isNewHere() {
      int state = position * (program.length + 1) + step;
      if (step == program.length || tried.get(state)) {
        return false;
      }
      tried.set(state);
      return true;
    }

    /** Carries out one instruction, and returns false if that fails. */
    boolean advance() {
      Instruction instruction = program[step];
      if (instruction instanceof Split split) {
        push(step + split.second(), position);
        step += split.first();
        return true;
      }
      step++;
      if (instruction instanceof Take take) {
        return position < text.length() && take.set().test(takeCodePoint());
      } else if (instruction instanceof Save save) {
        push(~save.slot(), saved[save.slot()]);
        saved[save.slot()] = position;
        return true;
      }
      return position == (instruction == Anchor.START ? 0 : text.length());
    }

    /** Goes back to the last choice that is left, and returns false if there is none. */
    boolean backtrack() {
      for (depth -= 2; depth >= 0 && stack[depth] < 0; depth -= 2) {
        saved[~stack[depth]] = stack[depth + 1];
      }
      if (depth >= 0) {
        step = stack[depth];
        position = stack[depth + 1];
      }
      return depth >= 0;
    }

    private int takeCodePoint() {
      int next = text.codePointAt(position);
      position += Character.charCount(next);
      return next;
    }

    private void push(int first, int second) {
      stack = depth < stack.length ? stack : Arrays.copyOf(stack, 2 * depth);
      stack[depth++] = first;
      stack[depth++] = second;
    }
  }

  private List<String> captured(String text, int[] saved) {
    String[] parts = new String[groups];
    Arrays.setAll(parts, group -> text.substring(saved[2 * group], saved[2 * group + 1]));
    return List.of(parts);
  }
}
