package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator between groups that are paired by any of PromQL's matchings. {@link Arithmetic} is
 * the quicker way for operands whose labels make the pairs obvious. Prometheus fails a query in
 * which a group has several partners, or two results have equal labels. So nothing is known while
 * that may be so, as it may while either side has unlisted groups.
 */
public record Join(Operator operator, Formula left, Formula right, Matching matching)
    implements Formula {
  private static final Vector UNKNOWN = new Vector(Map.of(), Sample.possible(null));

  /** Two listed groups that match, and the labels of their result. */
  record Pair(Labels left, Labels right, Labels result) {}

  @Override
  public Vector compute(Inputs inputs) {
    Vector lefts = left.evaluate(inputs);
    Vector rights = right.evaluate(inputs);
    if (Sample.presenceOf(lefts.unlisted()).and(rights.presence()) != Truth.FALSE
        || Sample.presenceOf(rights.unlisted()).and(lefts.presence()) != Truth.FALSE) {
      return UNKNOWN;
    }
    inputs.meter().charge(lefts.stepsToRead() + rights.stepsToRead());
    Map<Labels, Sample> results = new HashMap<>();
    Set<Labels> paired = new HashSet<>();
    for (Pair pair : pairs(lefts, rights)) {
      Sample onLeft = requireNonNull(lefts.get(pair.left));
      Sample onRight = requireNonNull(rights.get(pair.right));
      Sample result = Arithmetic.apply(operator, onLeft, onRight);
      if (onLeft.presence().and(onRight.presence()) == Truth.FALSE) {
        results.putIfAbsent(pair.result, result);
      } else if (!paired.add(isMirrored() ? pair.right : pair.left)) {
        return UNKNOWN;
      } else if (result.presence() == Truth.FALSE) {
        results.putIfAbsent(pair.result, result);
      } else if (Sample.presenceOf(results.put(pair.result, result)) != Truth.FALSE) {
        return UNKNOWN;
      }
    }
    return new Vector(results, null);
  }

  @Override
  public List<String> labels() {
    if (matching.cardinality() == Cardinality.ONE_TO_ONE) {
      // Partners agree in all that the result keeps, so either side tells its labels.
      Formula plainer = Labels.areOpen(left.labels()) ? right : left;
      return Labels.namesKept(matching.on(), plainer.labels());
    }
    return Stream.concat(
            (isMirrored() ? right : left).labels().stream(), matching.copied().stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public List<Formula> operands() {
    return List.of(left, right);
  }

  /** Returns whether listed groups alone may have several partners, or results with one name. */
  public boolean isAmbiguous(Inputs inputs) {
    return evaluate(inputs).equals(UNKNOWN)
        && operands().stream().allMatch(side -> side.evaluate(inputs).unlisted() == null);
  }

  /** Pairs each group of the side that has many with its partner, or with two if it has several. */
  List<Pair> pairs(Vector lefts, Vector rights) {
    Map<Labels, List<Labels>> partners = new HashMap<>();
    (isMirrored() ? lefts : rights)
        .partition(matching.on())
        .forEach((shared, candidates) -> partners.put(shared, likeliestOf(candidates)));
    List<Pair> pairs = new ArrayList<>();
    for (Labels group : (isMirrored() ? rights : lefts).listed().keySet()) {
      for (Labels partner : partners.getOrDefault(group.only(matching.on()), List.of())) {
        Labels result = nameOf(group, partner);
        pairs.add(
            isMirrored() ? new Pair(partner, group, result) : new Pair(group, partner, result));
      }
    }
    return pairs;
  }

  /** Returns up to two groups that may be present, or else one that has failed a comparison. */
  private static List<Labels> likeliestOf(Vector candidates) {
    List<Labels> present =
        IntStream.range(0, candidates.size())
            .filter(place -> candidates.sample(place).presence() != Truth.FALSE)
            .mapToObj(candidates::labels)
            .limit(2)
            .toList();
    return present.isEmpty() ? List.of(Collections.min(candidates.listed().keySet())) : present;
  }

  private Labels nameOf(Labels group, Labels partner) {
    Labels name =
        matching.cardinality() == Cardinality.ONE_TO_ONE ? group.only(matching.on()) : group;
    for (String copied : matching.copied()) {
      name = name.with(copied, partner.get(copied));
    }
    return name;
  }

  private boolean isMirrored() {
    return matching.cardinality() == Cardinality.GROUP_RIGHT;
  }
}
