package io.leeway.coordinator.admission;

import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a query that would give the cluster, or a server, too many server expressions. The check
 * of servers looks at only a few. Relays enforce the limit for all, in favour of the older queries.
 */
final class ExpressionLimits {
  static final int MAX_IN_ALL = 10_000;
  private static final int SERVERS_CHECKED = 8;

  /** For each expression in use, how many terms have each selector. */
  private final Map<ServerExpression, Map<Selector, Integer>> uses = new HashMap<>();

  private final RosterScanner scanner;

  ExpressionLimits(RosterScanner scanner) {
    this.scanner = scanner;
  }

  void add(Query query) {
    for (Term term : seriesTermsOf(query)) {
      uses.computeIfAbsent(term.expression(), first -> new HashMap<>())
          .merge(term.selector(), 1, Integer::sum);
    }
  }

  void remove(Query query) {
    for (Term term : seriesTermsOf(query)) {
      uses.computeIfPresent(
          term.expression(),
          (expression, selectors) -> {
            selectors.computeIfPresent(term.selector(), (same, n) -> n > 1 ? n - 1 : null);
            return selectors.isEmpty() ? null : selectors;
          });
    }
  }

  /** Which limit the query would break, or null if none. */
  @Nullable String problemWith(Query query, Roster roster) {
    Set<ServerExpression> added = new HashSet<>();
    List<Member> checked = new ArrayList<>();
    for (Term term : seriesTermsOf(query)) {
      if (!uses.containsKey(term.expression()) && added.add(term.expression())) {
        checked.addAll(someMembersOf(term, roster));
      }
    }
    if (uses.size() + added.size() <= EncodedReadings.MAX_EXPRESSIONS || added.isEmpty()) {
      return null;
    } else if (uses.size() + added.size() > MAX_IN_ALL) {
      return "the queries already have %d distinct server expressions; delete some, or merge them with \"by\""
          .formatted(uses.size());
    }
    for (Member member : checked) {
      long held = countHeldBy(member);
      if (held + added.size() > EncodedReadings.MAX_EXPRESSIONS) {
        return "the server %s already evaluates %d expressions, and may have %d; delete some of its queries, or merge them with \"by\""
            .formatted(member.id(), held, EncodedReadings.MAX_EXPRESSIONS);
      }
    }
    return null;
  }

  private List<Member> someMembersOf(Term term, Roster roster) {
    List<Slice> slices = scanner.findMembers(term, roster).slices();
    List<Member> some = new ArrayList<>();
    for (int i = 0; i < slices.size(); i += 1 + slices.size() / SERVERS_CHECKED) {
      some.add(slices.get(i).zone().members().get(slices.get(i).positions().get(0)));
    }
    return some;
  }

  private long countHeldBy(Member member) {
    return uses.values().stream()
        .filter(selectors -> selectors.keySet().stream().anyMatch(one -> selects(one, member)))
        .count();
  }

  private static boolean selects(Selector selector, Member member) {
    return selector.matchers().stream()
        .allMatch(matcher -> matcher.accepts(member.label(matcher.label())));
  }

  private static List<Term> seriesTermsOf(Query query) {
    return query.expression().isOfGauges() ? List.of() : query.expression().terms();
  }
}
