package io.leeway.agent.series;

import static java.util.stream.Collectors.toSet;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A part of a condition on each series that is no test itself, and without whose series the
 * condition may cease to hold.
 *
 * @param verdict the outermost test if its results are then relabelled or scaled, and otherwise the
 *     whole condition
 * @param admitsLowValues whether the test right above it is a ceiling
 * @param branches the sides of {@code or} that it is in
 * @param partners the left sides of the tests in whose right sides it is
 */
record TestedPart(
    ServerExpression expression,
    Place place,
    Place verdict,
    boolean admitsLowValues,
    List<Place> branches,
    List<Place> partners) {
  private static final Set<Operator> CEILINGS =
      Set.of(Operator.LESS, Operator.LESS_OR_EQUAL, Operator.EQUAL);

  /**
   * Where an operand is in a condition.
   *
   * @param path the positions of the operands that lead to it
   * @param matches for each match on the way, the labels that the operand shares with the result
   */
  record Place(List<Integer> path, List<Predicate<String>> matches) {
    Node under(Node top) {
      Node node = top;
      for (int position : path) {
        node = node.operand(position);
      }
      return node;
    }

    /** Returns the same for a series of the operand as for the results that it goes into. */
    Labels keyOf(Labels series) {
      Labels key = series;
      for (Predicate<String> match : matches) {
        key = key.keeping(match);
      }
      return key;
    }

    /** Returns a test of whether the operand now has a series that would go into a result. */
    Predicate<Labels> feedsUnder(Node top) {
      Node node = under(top);
      Set<Labels> keys =
          Arrays.stream(node.values.presentIndexes())
              .mapToObj(i -> keyOf(node.series[i]))
              .collect(toSet());
      return result -> keys.contains(keyOf(result));
    }

    private Place down(int side) {
      return new Place(with(path, side), matches);
    }

    private Place into(Binary test, int side) {
      Matching matching = test.matching();
      boolean isSet = test.operator().kind() == Operator.Kind.SET;
      if (matching.on().equals(LabelChoice.ALL)
          || test.operator() == Operator.OR
          || (isSet && side == 0)) {
        return down(side);
      }
      Predicate<String> match =
          label ->
              matching.on().keeps(label) || Objects.equals(matching.originOf(label, 0, 1), side);
      return new Place(with(path, side), with(matches, match));
    }
  }

  /** The condition is an expression that lists each series of which it holds. */
  static List<TestedPart> allOf(ServerExpression condition) {
    ServerExpression part = condition;
    Place whole = new Place(List.of(), List.of());
    Place place = whole;
    boolean isOfEachSeries = false;
    while (!isOfEachSeries && part instanceof Aggregation listing) {
      isOfEachSeries = listing.by().equals(LabelChoice.ALL);
      part = listing.operand();
      place = place.down(0);
    }
    return new TestedPart(part, place, whole, false, List.of(), List.of())
        .unwrapped()
        .split()
        .toList();
  }

  /** Returns the node whose series are those of the verdict, in order, under their last labels. */
  Node resultsUnder(Node top) {
    Node node = top;
    while (!verdict.path().isEmpty() && node instanceof AggregationNode) {
      node = node.operand(0);
    }
    return node;
  }

  static boolean isATest(Operator operator) {
    return operator.kind() == Operator.Kind.FILTER || operator.kind() == Operator.Kind.SET;
  }

  /** Returns the test whose results this part only relabels or scales, or else this part. */
  private TestedPart unwrapped() {
    ServerExpression part = expression;
    Place below = place;
    while (mapsEachSeries(part)) {
      int side = part.operands().get(0).isScalar() ? 1 : 0;
      part = part.operands().get(side);
      below = below.down(side);
    }
    return !below.equals(place) && part instanceof Binary test && isATest(test.operator())
        ? new TestedPart(part, below, below, false, branches, partners)
        : this;
  }

  private static boolean mapsEachSeries(ServerExpression part) {
    if (part instanceof Binary pair) {
      return pair.operator().kind() == Operator.Kind.ARITHMETIC
          && pair.left().isScalar() != pair.right().isScalar();
    }
    return part instanceof LabelReplace
        || part instanceof LabelJoin
        || (part instanceof Call call && Functions.mapsEachSeries(call.function()));
  }

  private Stream<TestedPart> split() {
    if (!(expression instanceof Binary test && isATest(test.operator()))) {
      return Stream.of(this);
    } else if (test.left().isScalar()) {
      return sideOf(test, 1).split();
    } else if (test.right().isScalar() || test.operator() == Operator.UNLESS) {
      return sideOf(test, 0).split();
    }
    return Stream.concat(sideOf(test, 0).split(), sideOf(test, 1).split());
  }

  private TestedPart sideOf(Binary test, int side) {
    Place below = place.into(test, side);
    boolean isBranch = test.operator() == Operator.OR;
    boolean hasPartner = side == 1 && !isBranch && !test.left().isScalar();
    return new TestedPart(
        test.operands().get(side),
        below,
        verdict,
        CEILINGS.contains(side == 0 ? test.operator() : test.operator().mirrored()),
        isBranch ? with(branches, below) : branches,
        hasPartner ? with(partners, place.into(test, 0)) : partners);
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
