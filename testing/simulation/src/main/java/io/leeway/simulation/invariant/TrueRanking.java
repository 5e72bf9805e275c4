package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.model.query.Aggregate;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.MemberValues;
import java.util.List;
import java.util.Set;

/**
 * Each member that a ranking names has the value and the rank given, and no other beats its
 * cut-off.
 */
final class TrueRanking implements Invariant {
  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    List<Ranked> ranking = answer.result().ranking();
    Range cutOff = answer.range();
    if (cutOff == null
        || !(claim.query().expression().terms().get(0).reduction() instanceof TopK top)) {
      require(ranking.isEmpty(), "it has a ranking that was not asked for", claim);
      return;
    }
    List<String> named = ranking.stream().map(Ranked::source).toList();
    int due = Math.min(top.k(), answer.members() - answer.missing());
    require(
        named.size() == due && Set.copyOf(named).size() == due,
        "it names too few or too many",
        claim);
    int sign = claim.query().aggregate() == Aggregate.TOPK ? 1 : -1;
    require(
        claim
            .matching()
            .anyMatch(
                moment ->
                    ranking.stream().allMatch(ranked -> isTrue(ranked, moment, sign))
                        && claim
                            .assuming(moment.without(named))
                            .anyMatch(others -> noneBeats(cutOff, others, sign))),
        "its ranking is not true",
        claim);
  }

  private static boolean isTrue(Ranked ranked, MemberValues moment, int sign) {
    double value = moment.values().getOrDefault(ranked.source(), Double.NaN);
    // A server's own value is the same over those that reported, which an open interval leaves.
    Range known =
        ranked.range().equals(Range.ALL) && ranked.reported() != null
            ? ranked.reported()
            : ranked.range();
    return known.lo() <= value
        && value <= known.hi()
        && moment
            .completions()
            .mapToLong(
                values -> 1 + values.stream().filter(other -> sign * other > sign * value).count())
            .allMatch(rank -> ranked.bestRank() <= rank && rank <= ranked.worstRank());
  }

  private static boolean noneBeats(Range cutOff, MemberValues others, int sign) {
    return others
        .completions()
        .flatMap(List::stream)
        .allMatch(value -> sign > 0 ? value <= cutOff.hi() : value >= cutOff.lo());
  }
}
