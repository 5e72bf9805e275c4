package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.Plan;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the expressions with windows that one zone's servers in maintenance will be asked for once
 * they count again. Their agents evaluate those meanwhile, so that they come back with full
 * windows.
 */
final class Warmups {
  private @Nullable Zone zone;
  private Set<Expression> queries = Set.of();

  /** For each member in maintenance, what each query that selects it will ask. */
  private Map<Member, Map<Expression, List<EncodedExpression>>> byMember = Map.of();

  /**
   * What is wanted now, and what was at the last two sweeps. A group of members may get its
   * subjects only at the beat from which it counts again, so a warmup outlasts its server's
   * maintenance.
   */
  private final List<List<Plan.Warmup>> wanted = new ArrayList<>(Collections.nCopies(3, List.of()));

  private List<Plan.Warmup> sent = List.of();

  /** Returns whether a query has a window or an offset. */
  static boolean looksBack(Expression query) {
    return query.terms().stream().anyMatch(Warmups::looksBack);
  }

  /** Is called whenever unused subjects are swept away, which is at most once a beat. */
  void onSweep() {
    wanted.add(0, wanted.get(0));
    wanted.remove(wanted.size() - 1);
  }

  /** Returns the zone's warmups, or null if they are those that were returned last. */
  @Nullable List<Plan.Warmup> takeChanges() {
    List<Plan.Warmup> before = sent;
    sent = wanted.stream().flatMap(List::stream).distinct().toList();
    return sent.equals(before) ? null : sent;
  }

  /**
   * Works out what is wanted in a version of the zone.
   *
   * @param lookingBack gives the queries that look back, as the same set while they do not change
   */
  void follow(Zone next, Supplier<Set<Expression>> lookingBack) {
    Set<Expression> nextQueries = next.maintenance().isEmpty() ? Set.of() : lookingBack.get();
    if (next == zone && nextQueries.equals(queries)) {
      return;
    }
    List<Expression> added =
        nextQueries.stream().filter(query -> !queries.contains(query)).toList();
    Map<Member, Map<Expression, List<EncodedExpression>>> known = byMember;
    Map<EncodedExpression, BitSet> sources = new LinkedHashMap<>();
    byMember = new HashMap<>();
    for (String id : next.maintenance().keySet()) {
      int position = next.positionOf(id);
      Member member = next.member(position);
      Map<Expression, List<EncodedExpression>> asked =
          known.getOrDefault(member, new LinkedHashMap<>());
      asked.keySet().retainAll(nextQueries);
      (known.containsKey(member) ? added : nextQueries).forEach(query -> add(query, member, asked));
      byMember.put(member, asked);
      asked.values().stream()
          .flatMap(List::stream)
          .forEach(one -> sources.computeIfAbsent(one, first -> new BitSet()).set(position));
    }
    zone = next;
    queries = nextQueries;
    wanted.set(
        0,
        sources.entrySet().stream()
            .map(one -> new Plan.Warmup(one.getKey(), Positions.of(one.getValue())))
            .toList());
  }

  private static void add(
      Expression query, Member member, Map<Expression, List<EncodedExpression>> asked) {
    if (query.terms().stream().anyMatch(member::isMemberOf)) {
      asked.put(
          query,
          termsOf(query.ofGroup(Grouping.groupOf(member, query)), member).stream()
              .filter(term -> member.isMemberOf(term) && looksBack(term))
              .map(term -> Specialiser.of(term, member.lacking(term.selector().openLabels())))
              .filter(Objects::nonNull)
              .map(EncodedExpression::of)
              .toList());
    }
  }

  private static List<Term> termsOf(Expression group, Member member) {
    return member.label(group.schema().sharedLabel()).isEmpty()
        ? group.sharedTerms()
        : group.terms();
  }

  private static boolean looksBack(Term term) {
    return !term.isOfGauge()
        && term.expression().parts().stream().anyMatch(ServerExpression::looksBack);
  }
}
