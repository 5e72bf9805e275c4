package io.leeway.model.template;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The dot and the variables of one block of a template that is being filled in. */
final class Scope {
  /** A template could otherwise repeat a long label hundreds of times. */
  private static final int MAX_CHARACTERS_FILLED_IN = 2_000;

  /** Loops inside loops could otherwise take any time. */
  private static final int MAX_STEPS = 20_000;

  private static final int STEPS_PER_ACTION = 40;
  private static final int STEPS_PER_PRINT = 10;

  private static final class Output {
    final StringBuilder text = new StringBuilder();
    int room;
    long steps;
  }

  private final @Nullable Scope outer;
  private final Object dot;
  private final Map<String, Object> variables;
  private final Output output;

  Scope(Object dot, Map<String, Object> variables, int lengthOfTemplate) {
    this(null, dot, variables, new Output());
    output.room = lengthOfTemplate + MAX_CHARACTERS_FILLED_IN;
  }

  private Scope(@Nullable Scope outer, Object dot, Map<String, Object> variables, Output output) {
    this.outer = outer;
    this.dot = dot;
    this.variables = variables;
    this.output = output;
  }

  Scope inner(Object innerDot) {
    charge(STEPS_PER_ACTION);
    return new Scope(this, innerDot, new HashMap<>(), output);
  }

  /** Counts a call, which takes a step for each character of its arguments. */
  void chargeCall(List<Object> arguments) {
    charge(STEPS_PER_ACTION + arguments.toString().length());
  }

  /** Throws {@link IllegalArgumentException} once the template has taken too many steps. */
  void charge(long steps) {
    output.steps += steps;
    if (output.steps > MAX_STEPS) {
      throw new IllegalArgumentException("the template takes too many steps");
    }
  }

  Object dot() {
    return dot;
  }

  Object get(String variable) {
    return ownerOf(variable).variables.getOrDefault(variable, "");
  }

  void declare(String variable, Object value) {
    charge(1);
    variables.put(variable, value);
  }

  void assign(String variable, Object value) {
    ownerOf(variable).declare(variable, value);
  }

  /** Leaves out a value that has no room. */
  void printValue(String value) {
    append(value, output.room);
  }

  /** The template's own words are left out only if a loop repeats them far beyond the room. */
  void printWords(String words) {
    append(words, 2 * output.room);
  }

  String output() {
    return output.text.toString();
  }

  private void append(String text, int limit) {
    // Words are printed before each action, if only none, so this counts every action.
    charge(STEPS_PER_PRINT);
    output.text.append(output.text.length() + text.length() <= limit ? text : "");
  }

  private Scope ownerOf(String variable) {
    if (variables.containsKey(variable)) {
      return this;
    } else if (outer == null) {
      throw new IllegalArgumentException("there is no variable " + variable);
    }
    return outer.ownerOf(variable);
  }
}
