package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * PromQL's {@code and}, {@code or} or {@code unless}. Between comparisons they are those of
 * three-valued logic.
 *
 * @param matched the labels in which groups must agree
 */
public record SetOperation(Operator operator, Formula left, Formula right, LabelChoice matched)
    implements Formula {
  @Override
  public Vector compute(Inputs inputs) {
    Vector lefts = left.evaluate(inputs);
    Vector rights = right.evaluate(inputs);
    return switch (operator) {
      case AND -> filter(lefts, rights, UnaryOperator.identity());
      case UNLESS -> filter(lefts, rights, Truth::not);
      // If all labels are matched, a group on the right can meet only its namesake.
      case OR -> union(lefts, matchesAll() ? rights : filter(rights, lefts, Truth::not));
      default -> throw new IllegalStateException(operator + " is not a set operator");
    };
  }

  @Override
  public List<String> labels() {
    if (operator != Operator.OR) {
      return left.labels();
    }
    return Stream.concat(left.labels().stream(), right.labels().stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public List<Formula> operands() {
    return List.of(left, right);
  }

  /** Returns whether it reads a term for the values that its left side lacks, and tests none. */
  public boolean fallsBackOn(int term) {
    return operator == Operator.OR
        && right.reads(term)
        && right.parts().noneMatch(part -> part.isComparison() || part instanceof Absent);
  }

  private boolean matchesAll() {
    return matched.equals(LabelChoice.ALL)
        || (matched.mode() == LabelChoice.Mode.ONLY && matched.labels().equals(labels()));
  }

  /** Keeps the groups for which the test is true of whether they have a match. */
  private Vector filter(Vector groups, Vector others, UnaryOperator<Truth> test) {
    Map<Labels, Truth> matches = new HashMap<>();
    others.partition(matched).forEach((key, part) -> matches.put(key, part.presence()));
    Truth ifNoneListed = Sample.presenceOf(others.unlisted());
    Map<Labels, Sample> kept = new HashMap<>();
    groups
        .listed()
        .forEach(
            (group, sample) -> {
              Truth hasMatch = matches.getOrDefault(group.only(matched), ifNoneListed);
              kept.put(group, sample.onlyIf(test.apply(hasMatch)));
            });
    Sample unlisted = groups.unlisted();
    Truth mayMatch =
        matched.equals(LabelChoice.NONE) ? others.presence() : others.presence().and(Truth.UNKNOWN);
    return new Vector(kept, unlisted == null ? null : unlisted.onlyIf(test.apply(mayMatch)));
  }

  private static Vector union(Vector first, Vector second) {
    Map<Labels, Sample> union = new HashMap<>();
    for (Vector vector : List.of(first, second)) {
      for (Labels group : vector.listed().keySet()) {
        union.put(group, requireNonNull(firstPresent(first.get(group), second.get(group))));
      }
    }
    return new Vector(union, firstPresent(first.unlisted(), second.unlisted()));
  }

  private static @Nullable Sample firstPresent(@Nullable Sample first, @Nullable Sample second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    Truth exists = first.exists().or(second.exists());
    Truth passes = first.presence().or(second.presence());
    if (first.presence() == Truth.TRUE || second.presence() == Truth.FALSE) {
      return first.withPresence(exists, passes);
    } else if (first.presence() == Truth.FALSE) {
      return second.withPresence(exists, passes);
    }
    return new Sample(Sample.hullOf(List.of(first, second)), exists, passes);
  }
}
