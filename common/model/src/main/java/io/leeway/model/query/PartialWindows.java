package io.leeway.model.query;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the terms that count the members whose windows are {@linkplain Need#PARTIAL partial}. */
final class PartialWindows {
  /** These read only the last two samples, whatever their window is. */
  private static final Set<WindowCall.Function> NEVER_PARTIAL =
      Set.of(WindowCall.Function.IRATE, WindowCall.Function.IDELTA);

  /** The part of a term that looks furthest back. */
  private record Longest(Term term, SeriesSelector selector, Duration reach) {
    boolean covers(Longest other) {
      return reach.compareTo(other.reach) >= 0
          && meansIn(term).containsAll(meansIn(other.term))
          && selector.metric().equals(other.selector.metric())
          && other.selector.tests().containsAll(selector.tests())
          && other.term.selector().matchers().containsAll(term.selector().matchers());
    }
  }

  private PartialWindows() {}

  /** Returns a count for each set of members of which some term looks back. */
  static List<Term> countsFor(List<Term> terms) {
    List<Longest> kept = new ArrayList<>();
    for (Longest one : terms.stream().flatMap(PartialWindows::longestIn).toList()) {
      if (kept.stream().noneMatch(other -> other.covers(one))) {
        kept.removeIf(one::covers);
        kept.add(one);
      }
    }
    Map<Selector, List<Longest>> byMembers = new LinkedHashMap<>();
    kept.forEach(
        one -> byMembers.computeIfAbsent(one.term.selector(), first -> new ArrayList<>()).add(one));
    return byMembers.values().stream().flatMap(some -> countsFor(some, terms)).toList();
  }

  /** Returns selectors that have series while a term's means omit the samples of a restart. */
  private static List<ServerExpression> meansIn(Term term) {
    List<ServerExpression> marked = new ArrayList<>();
    for (ServerExpression part : term.expression().parts()) {
      if (part instanceof WindowCall call && call.mayOmitSamples()) {
        marked.add(call.selector().whileRestarted(call.window()));
      }
    }
    return marked.stream().distinct().toList();
  }

  private static Stream<Longest> longestIn(Term term) {
    List<Longest> all = new ArrayList<>();
    for (ServerExpression part : term.expression().parts()) {
      if (part instanceof WindowCall call && !NEVER_PARTIAL.contains(call.function())) {
        all.add(new Longest(term, call.selector(), call.window().plus(call.selector().offset())));
      } else if (part instanceof SeriesSelector selector && selector.looksBack()) {
        all.add(new Longest(term, selector, selector.offset()));
      }
    }
    return all.stream().max(Comparator.comparing(Longest::reach)).stream();
  }

  /**
   * A count has every term's expression in it, made empty. A member is then missing from it if it
   * is missing from any, so it is not counted as both, and a value over the members that reported
   * can be given. If that is too much for an agent, each count has only its own term, or failing
   * that only the one selector.
   */
  private static Stream<Term> countsFor(List<Longest> some, List<Term> terms) {
    Term together = countOf(some, terms);
    return together != null
        ? Stream.of(together)
        : some.stream()
            .map(
                one ->
                    requireNonNullElseGet(
                        countOf(List.of(one), List.of(one.term)), () -> bareCountFor(one)));
  }

  /** Returns null if an agent could not evaluate it. */
  private static @Nullable Term countOf(List<Longest> some, List<Term> terms) {
    Selector members = some.get(0).term.selector();
    Stream<ServerExpression> partial =
        some.stream()
            .flatMap(
                one ->
                    Stream.concat(
                        Stream.of(one.selector.whilePartial(one.reach)),
                        meansIn(one.term).stream()));
    Stream<ServerExpression> nothing = terms.stream().flatMap(term -> emptied(term, members));
    try {
      ServerExpression any =
          Stream.concat(partial, nothing)
              .distinct()
              .reduce((a, b) -> Binary.of(Operator.OR, a, b))
              .orElseThrow();
      ServerExpression count = Aggregation.of(Aggregation.Function.GROUP, any);
      ServerExpressionCodec.encode(count);
      return new Term(Reduction.SUM, count, members);
    } catch (IllegalArgumentException tooLarge) {
      return null;
    }
  }

  /**
   * Returns an expression with no series, which is unknown where a term is. There is none for a
   * term that agents do not evaluate, or whose expression does not tell its members from others. A
   * gauge that has no value is unknown whatever its selector is.
   */
  private static Stream<ServerExpression> emptied(Term term, Selector members) {
    ServerExpression own =
        term.isOfGauge() ? Specialiser.of(term, term.selector().openLabels()) : term.expression();
    if (own == null
        || own.metrics().contains(Liveness.SOURCE_UP)
        || !term.selector().matchers().stream()
            .allMatch(
                test ->
                    members.matchers().contains(test)
                        || (!term.isOfGauge() && Specialiser.hasTest(own, test)))) {
      return Stream.empty();
    }
    ServerExpression any = Aggregation.of(Aggregation.Function.GROUP, own.operands().get(0));
    return Stream.of(Binary.of(Operator.LESS, any, new Constant(0)));
  }

  private static Term bareCountFor(Longest longest) {
    ServerExpression partial = longest.selector.whilePartial(longest.reach);
    List<Matcher> tests =
        longest.term.selector().matchers().stream()
            .filter(test -> !test.passesAbsent() || Specialiser.hasTest(partial, test))
            .toList();
    return new Term(
        Reduction.SUM, Aggregation.of(Aggregation.Function.GROUP, partial), new Selector(tests));
  }
}
