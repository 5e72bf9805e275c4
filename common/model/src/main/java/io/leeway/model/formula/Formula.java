package io.leeway.model.formula;

import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression over the results of terms. */
public sealed interface Formula
    permits Formula.Leaf,
        Formula.Given,
        Formula.Fixed,
        Formula.Time,
        Formula.Unary,
        Arithmetic,
        Join,
        Tie,
        Proportion,
        SetOperation {

  /**
   * The results of an expression's terms, in their order, at one instant.
   *
   * @param wholeBuckets whether a histogram's quantile is taken to be anywhere in its bucket
   * @param given what was found for its lookups, or nothing if they are to be unknown
   */
  record Inputs(
      List<Vector> terms,
      List<Vector> given,
      long instantUs,
      WorkMeter meter,
      boolean wholeBuckets) {
    public Inputs(List<Vector> terms, long instantUs, WorkMeter meter) {
      this(terms, List.of(), instantUs, meter, false);
    }

    public Inputs(List<Vector> terms, long instantUs) {
      this(terms, instantUs, WorkMeter.unlimited());
    }
  }

  /**
   * Computes the result, and charges the meter for one pass over it. That pays for the formula that
   * reads the result, so only a formula that does more than one pass need charge anything itself.
   */
  default Vector evaluate(Inputs inputs) {
    Vector result = compute(inputs);
    inputs.meter().charge(result.stepsToRead());
    return result;
  }

  /** Only {@link #evaluate} calls this. */
  Vector compute(Inputs inputs);

  /**
   * The names of the labels that its groups may have, sorted. They may be {@link Labels#areOpen}.
   */
  List<String> labels();

  List<Formula> operands();

  /** Returns false if it can have no group while only the terms that pass a test have series. */
  default boolean mayHaveResult(IntPredicate hasSeries) {
    if (this instanceof Leaf leaf) {
      return hasSeries.test(leaf.term());
    } else if (this instanceof Tie tie) {
      return tie.comparison().mayHaveResult(hasSeries);
    } else if (this instanceof SetOperation set && set.operator() != Operator.AND) {
      return set.left().mayHaveResult(hasSeries)
          || (set.operator() == Operator.OR && set.right().mayHaveResult(hasSeries));
    }
    return this instanceof Absent
        || operands().stream().allMatch(operand -> operand.mayHaveResult(hasSeries));
  }

  default boolean reads(int term) {
    return parts().anyMatch(part -> part instanceof Leaf leaf && leaf.term() == term);
  }

  default boolean isComparison() {
    return (this instanceof Arithmetic arithmetic && arithmetic.operator().isComparison())
        || (this instanceof Join join && join.operator().isComparison());
  }

  /** This formula and all those inside it. */
  default Stream<Formula> parts() {
    Stream.Builder<Formula> parts = Stream.builder();
    addPartsTo(parts);
    return parts.build();
  }

  /** Nested streams would pass each part through every level above it. */
  private void addPartsTo(Stream.Builder<Formula> parts) {
    parts.add(this);
    operands().forEach(operand -> operand.addPartsTo(parts));
  }

  /** A formula of one operand keeps that operand's labels, unless it says otherwise. */
  sealed interface Unary extends Formula
      permits Absent,
          Relabel,
          Unpack,
          Leaders,
          Calendar,
          MathFunction,
          GroupAggregate,
          HistogramQuantile,
          Ranking {
    Formula operand();

    @Override
    default List<String> labels() {
      return operand().labels();
    }

    @Override
    default List<Formula> operands() {
      return List.of(operand());
    }
  }

  /** The result of the term with this index. */
  record Leaf(int term, List<String> labels) implements Formula {
    @Override
    public Vector compute(Inputs inputs) {
      return inputs.terms().get(term);
    }

    @Override
    public List<Formula> operands() {
      return List.of();
    }
  }

  /** What was found for the expression's lookup with this index, such as a window over answers. */
  record Given(int index, List<String> labels) implements Formula {
    @Override
    public Vector compute(Inputs inputs) {
      if (index < inputs.given().size()) {
        return inputs.given().get(index);
      }
      return labels.isEmpty() ? Vector.of(Sample.possible(null)) : Found.ANYTHING;
    }

    @Override
    public List<Formula> operands() {
      return List.of();
    }
  }

  /** A finite constant, or NaN. */
  record Fixed(double value) implements Formula {
    @Override
    public Vector compute(Inputs inputs) {
      Sample sample = Sample.certain(Range.exactly(value));
      return Vector.of(Double.isNaN(value) ? sample.asNaN() : sample);
    }

    @Override
    public List<String> labels() {
      return List.of();
    }

    @Override
    public List<Formula> operands() {
      return List.of();
    }
  }

  /** The instant, in seconds since 1970. */
  record Time() implements Formula {
    @Override
    public Vector compute(Inputs inputs) {
      return Vector.of(
          Sample.certain(Range.exactly((double) inputs.instantUs()).dividedBy(1_000_000)));
    }

    @Override
    public List<String> labels() {
      return List.of();
    }

    @Override
    public List<Formula> operands() {
      return List.of();
    }
  }

  /** The value 1, which passes if the operand has no group. */
  record Absent(Formula operand) implements Unary {
    @Override
    public Vector compute(Inputs inputs) {
      Truth absent = operand.evaluate(inputs).presence().not();
      return Vector.of(Sample.certain(Range.exactly(1)).onlyIf(absent));
    }

    @Override
    public List<String> labels() {
      return List.of();
    }
  }

  /** Gives each group the labels that its servers {@linkplain PackedLabels packed} into one. */
  record Unpack(Formula operand) implements Unary {
    @Override
    public Vector compute(Inputs inputs) {
      Vector packed = operand.evaluate(inputs);
      Map<Labels, Sample> groups = new HashMap<>();
      packed
          .listed()
          .forEach(
              (name, sample) ->
                  groups.merge(name.unpacked(), sample, (one, other) -> Sample.possible(null)));
      return new Vector(groups, packed.unlisted());
    }
  }

  /**
   * PromQL's {@code label_replace}. Groups that it gives the same name are undefined. Nothing is
   * known of any group if a new value could be too long, since nested calls multiply its length.
   */
  record Relabel(Formula operand, String target, String replacement, String source, String pattern)
      implements Unary {
    private static final int LONGEST_VALUE = 2_000;
    private static final int STEPS_TO_COMPILE_A_CHARACTER = 10;
    private static final int STEPS_PER_REFERENCE = 5;
    private static final int REGEX_STATES_PER_STEP = 3;

    @Override
    public Vector compute(Inputs inputs) {
      WorkMeter meter = inputs.meter();
      Regex regex = compile(meter);
      Vector vector = operand.evaluate(inputs);
      Map<Labels, Sample> renamed = new HashMap<>();
      Sample unlisted = vector.unlisted();
      for (Map.Entry<Labels, Sample> entry : vector.listed().entrySet()) {
        Labels name = rename(entry.getKey(), regex, meter);
        if (name == null) {
          return new Vector(Map.of(), Sample.possible(null));
        }
        if (Sample.presenceOf(renamed.get(name)).and(entry.getValue().presence()) != Truth.FALSE) {
          // One entry cannot stand for both in a count, so there may be any number of groups.
          unlisted = Sample.possible(null);
        }
        renamed.merge(name, entry.getValue(), (one, other) -> Sample.possible(null));
      }
      return new Vector(renamed, unlisted);
    }

    Regex compile(WorkMeter meter) {
      meter.charge((long) STEPS_TO_COMPILE_A_CHARACTER * pattern.length());
      return Regex.compile(pattern);
    }

    /** Returns a group's new labels, or null if the new value could be too long. */
    @Nullable Labels rename(Labels name, Regex regex, WorkMeter meter) {
      long references = replacement.length() - replacement.replace("$", "").length();
      String old = name.get(source);
      if (replacement.length() + references * old.length() > LONGEST_VALUE) {
        return null;
      }
      List<String> captured =
          regex.groups(old, states -> meter.charge(states / REGEX_STATES_PER_STEP));
      if (captured == null) {
        return name;
      }
      meter.charge(STEPS_PER_REFERENCE * (1 + references) + replacement.length() / 4);
      return name.with(target, LabelReplace.expand(replacement, captured));
    }

    /** Returns whether it gives some groups equal labels, which leaves them without a value. */
    public boolean mergesGroups(Inputs inputs) {
      int groups = evaluate(inputs).listed().size();
      return groups > 0 && groups < operand.evaluate(inputs).listed().size();
    }

    @Override
    public List<String> labels() {
      return Stream.concat(operand.labels().stream(), Stream.of(target))
          .distinct()
          .sorted()
          .toList();
    }
  }
}
