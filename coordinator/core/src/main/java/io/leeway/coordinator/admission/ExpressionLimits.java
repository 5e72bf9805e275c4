package io.leeway.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.keyed.EncodedReadings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a query that would give the cluster, or a server, too many server expressions. As with
 * memory, one token may have half of each limit. The check of servers looks at only a few. Relays
 * enforce the limit for all, in favour of the older queries.
 */
final class ExpressionLimits {
  static final int MAX_IN_ALL = 10_000;

  /** Unlike rules, questions are mostly about metrics that servers have, so fewer fit on one. */
  private static final int OF_QUESTIONS = 128;

  private static final int SERVERS_CHECKED = 8;

  /** The check runs other queries' selectors, and is given up if they take longer than this. */
  private static final int MAX_STEPS = 200_000;

  private static final String ADVICE = "delete some queries, or merge them with \"by\"";

  /** The terms of some queries: for each expression, how many have each selector. */
  private final class Uses {
    private final Map<ServerExpression, Map<Selector, Integer>> counts = new HashMap<>();

    /** The bytes of the expressions that lists of values make longer than a datagram. */
    private long longBytes;

    void add(Term term) {
      longBytes += isUnused(term.expression()) ? longBytesOf(term.expression()) : 0;
      counts
          .computeIfAbsent(term.expression(), first -> new HashMap<>())
          .merge(term.selector(), 1, Integer::sum);
    }

    void remove(Term term) {
      counts.computeIfPresent(
          term.expression(),
          (expression, selectors) -> {
            selectors.computeIfPresent(term.selector(), (same, n) -> n > 1 ? n - 1 : null);
            longBytes -= selectors.isEmpty() ? longBytesOf(expression) : 0;
            return selectors.isEmpty() ? null : selectors;
          });
    }

    @Nullable String problemWith(List<Term> terms, Roster roster, Share share, WorkMeter meter) {
      List<Term> added = terms.stream().filter(term -> !has(term)).toList();
      long moreBytes =
          added.stream()
              .map(Term::expression)
              .distinct()
              .filter(this::isUnused)
              .mapToLong(ExpressionLimits::longBytesOf)
              .sum();
      if (moreBytes > 0
          && longBytes + moreBytes > (long) share.inAll() * ServerExpressionCodec.MAX_BYTES) {
        return "the queries%s already send agents %d kB of long lists; write .* for a list of all values"
            .formatted(share.whose(), longBytes / 1_000);
      }
      long inAll = counts.size() + countExpressions(added, this::isUnused);
      if (inAll <= share.onAServer()) {
        return null;
      } else if (inAll > share.inAll() && inAll > counts.size()) {
        return "the queries%s already have %d distinct server expressions; %s"
            .formatted(share.whose(), counts.size(), ADVICE);
      }
      Map<String, Member> checked = new LinkedHashMap<>();
      for (Term term : added) {
        someMembersOf(term, roster).forEach(member -> checked.put(member.id(), member));
      }
      for (Member member : checked.values()) {
        long held =
            counts.values().stream().filter(one -> anySelects(one.keySet(), member, meter)).count();
        List<Term> ofMember =
            added.stream().filter(term -> selects(term.selector(), member, meter)).toList();
        long more = countExpressions(ofMember, one -> !isHeld(one, member, meter));
        if (more > 0 && held + more > share.onAServer()) {
          return "the server %s already evaluates %d expressions%s, and may have %d; %s"
              .formatted(member.id(), held, share.whose(), share.onAServer(), ADVICE);
        }
      }
      return null;
    }

    void clear() {
      counts.clear();
      longBytes = 0;
    }

    private boolean has(Term term) {
      return counts.getOrDefault(term.expression(), Map.of()).containsKey(term.selector());
    }

    private boolean isUnused(ServerExpression expression) {
      return !counts.containsKey(expression);
    }

    private boolean isHeld(ServerExpression expression, Member member, WorkMeter meter) {
      return anySelects(counts.getOrDefault(expression, Map.of()).keySet(), member, meter);
    }
  }

  /** How many expressions some queries may have. */
  private record Share(String whose, int inAll, int onAServer) {
    static final Share WHOLE = new Share("", MAX_IN_ALL, EncodedReadings.MAX_EXPRESSIONS);

    static Share ofToken(String token) {
      int onAServer =
          token.equals(StandingQuery.QUESTION_OWNER) ? OF_QUESTIONS : WHOLE.onAServer / 2;
      return new Share(" of the token " + token, WHOLE.inAll / 2, onAServer);
    }
  }

  /** Questions are left out of these, so that they never have a standing query refused. */
  private final Uses ofAll = new Uses();

  private final Uses withQuestions = new Uses();
  private boolean areQuestionsInTheWay;
  private final Map<String, Uses> byOwner = new HashMap<>();
  private final Crowds crowds = new Crowds();
  private final RosterScanner scanner;

  /** How often each token has each query of series. */
  private final Map<Owned, Integer> queries = new LinkedHashMap<>();

  /** The labels that the counts take to be those of servers, whose tests need no expression. */
  private Set<String> serverLabels = Set.of();

  private record Owned(Query query, String owner) {}

  ExpressionLimits(RosterScanner scanner) {
    this.scanner = scanner;
  }

  Crowds crowds() {
    return crowds;
  }

  /** Returns the use of the limits on distinct expressions, in all and for a token. */
  List<BudgetUse> budgets() {
    return List.of(
        new BudgetUse("server_expressions", "", ofAll.counts.size(), MAX_IN_ALL),
        BudgetUse.ofLargest(
            "token_server_expressions",
            byOwner.keySet(),
            owner -> requireNonNull(byOwner.get(owner)).counts.size(),
            MAX_IN_ALL / 2));
  }

  void add(Query query, String owner) {
    crowds.add(query);
    if (!query.expression().isOfGauges()) {
      queries.merge(new Owned(query, owner), 1, Integer::sum);
      count(query, owner);
    }
  }

  private void count(Query query, String owner) {
    for (Term term : seriesTermsOf(query)) {
      withQuestions.add(term);
      if (!owner.equals(StandingQuery.QUESTION_OWNER)) {
        ofAll.add(term);
      }
      byOwner.computeIfAbsent(owner, first -> new Uses()).add(term);
    }
  }

  void remove(Query query, String owner) {
    crowds.remove(query);
    queries.computeIfPresent(
        new Owned(query, owner), (same, times) -> times > 1 ? times - 1 : null);
    for (Term term : seriesTermsOf(query)) {
      withQuestions.remove(term);
      if (!owner.equals(StandingQuery.QUESTION_OWNER)) {
        ofAll.remove(term);
      }
      byOwner.computeIfPresent(
          owner,
          (same, uses) -> {
            uses.remove(term);
            return uses.counts.isEmpty() ? null : uses;
          });
    }
    areQuestionsInTheWay &= byOwner.containsKey(StandingQuery.QUESTION_OWNER);
  }

  /** Notes whether a query that is about to be added needs the room that questions have. */
  void claimRoomFor(Query query, Roster roster) {
    if (byOwner.containsKey(StandingQuery.QUESTION_OWNER) && !areQuestionsInTheWay) {
      follow(roster.labelNames());
      try {
        areQuestionsInTheWay =
            withQuestions.problemWith(
                    seriesTermsOf(query), roster, Share.WHOLE, new WorkMeter(MAX_STEPS))
                != null;
      } catch (WorkMeter.Overrun cannotTell) {
        areQuestionsInTheWay = true;
      }
    }
  }

  boolean areQuestionsInTheWay() {
    return areQuestionsInTheWay;
  }

  /** Which limit the query would break, or null if none. Administrators have no owner. */
  @Nullable String problemWith(Query query, String owner, Roster roster) {
    follow(roster.labelNames());
    List<Term> terms = seriesTermsOf(query);
    WorkMeter meter = new WorkMeter(MAX_STEPS);
    try {
      Uses all = owner.equals(StandingQuery.QUESTION_OWNER) ? withQuestions : ofAll;
      String problem = all.problemWith(terms, roster, Share.WHOLE, meter);
      Uses owned = byOwner.get(owner);
      return problem != null || owner.isEmpty() || owned == null
          ? problem
          : owned.problemWith(terms, roster, Share.ofToken(owner), meter);
    } catch (WorkMeter.Overrun leftToTheRelays) {
      return null;
    }
  }

  private List<Member> someMembersOf(Term term, Roster roster) {
    List<Slice> slices = scanner.findMembers(term, roster).slices();
    List<Member> some = new ArrayList<>();
    for (int i = 0; i < slices.size(); i += 1 + slices.size() / SERVERS_CHECKED) {
      Slice slice = slices.get(i);
      slice.positions().stream()
          .mapToObj(slice.zone()::member)
          .min(Comparator.comparing(Member::id))
          .ifPresent(some::add);
    }
    return some;
  }

  private static long longBytesOf(ServerExpression expression) {
    int bytes = ServerExpressionCodec.encode(expression).length;
    return bytes > ServerExpressionCodec.MAX_BYTES ? bytes : 0;
  }

  private static long countExpressions(List<Term> terms, Predicate<ServerExpression> test) {
    return terms.stream().map(Term::expression).distinct().filter(test).count();
  }

  private static boolean anySelects(Set<Selector> selectors, Member member, WorkMeter meter) {
    for (Selector selector : selectors) {
      if (selects(selector, member, meter)) {
        return true;
      }
    }
    return false;
  }

  private static boolean selects(Selector selector, Member member, WorkMeter meter) {
    for (Matcher matcher : selector.matchers()) {
      if (!matcher.accepts(member.label(matcher.label()), meter)) {
        return false;
      }
    }
    return true;
  }

  private void follow(Set<String> labels) {
    if (!labels.equals(serverLabels)) {
      serverLabels = labels;
      ofAll.clear();
      withQuestions.clear();
      byOwner.clear();
      queries.forEach(
          (owned, times) ->
              IntStream.range(0, times).forEach(time -> count(owned.query, owned.owner)));
    }
  }

  /**
   * What a server evaluates only because it lacks a gauge, or a label that others have, is not
   * counted. Relays give that only what room is left.
   */
  private List<Term> seriesTermsOf(Query query) {
    List<Term> terms = new ArrayList<>();
    for (Term term : query.expression().sharedTerms()) {
      List<String> ofSeries = new ArrayList<>(term.selector().openLabels());
      ofSeries.removeAll(serverLabels);
      ServerExpression usual = term.isOfGauge() ? null : Specialiser.of(term, ofSeries);
      if (usual != null) {
        terms.add(new Term(term.reduction(), usual, term.selector()));
      }
    }
    return terms;
  }
}
