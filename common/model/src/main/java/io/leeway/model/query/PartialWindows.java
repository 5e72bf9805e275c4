package io.leeway.model.query;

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
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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

  /** Returns a count for each of some terms that looks back, unless another's includes it. */
  static List<Term> countsFor(List<Term> terms) {
    List<Longest> kept = new ArrayList<>();
    for (Longest one : terms.stream().flatMap(PartialWindows::longestIn).toList()) {
      if (kept.stream().noneMatch(other -> other.covers(one))) {
        kept.removeIf(one::covers);
        kept.add(one);
      }
    }
    return kept.stream().map(PartialWindows::countFor).toList();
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
   * The count has the term's own expression in it, made empty. A member is then missing from both
   * or from neither, which a value over the members that reported needs. If that is too much for an
   * agent, the count has only the one selector, and such a value is given less often.
   */
  private static Term countFor(Longest longest) {
    ServerExpression own = longest.term.expression().operands().get(0);
    ServerExpression nothing =
        Binary.of(Operator.LESS, Aggregation.of(Aggregation.Function.GROUP, own), new Constant(0));
    ServerExpression partial = longest.selector.whilePartial(longest.reach);
    ServerExpression any =
        meansIn(longest.term).stream().reduce(partial, (a, b) -> Binary.of(Operator.OR, a, b));
    ServerExpression count =
        Aggregation.of(Aggregation.Function.GROUP, Binary.of(Operator.OR, any, nothing));
    try {
      ServerExpressionCodec.encode(count);
      return new Term(Reduction.SUM, count, longest.term.selector());
    } catch (IllegalArgumentException tooLarge) {
      List<Matcher> tests =
          longest.term.selector().matchers().stream()
              .filter(test -> !test.passesAbsent() || Specialiser.hasTest(partial, test))
              .toList();
      return new Term(
          Reduction.SUM, Aggregation.of(Aggregation.Function.GROUP, partial), new Selector(tests));
    }
  }
}
