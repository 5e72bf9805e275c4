package io.leeway.coordinator.explain;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.explain.GaugeCache.ZoneMembers;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsReply.Row;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.GaugeStatistics.OfSource;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Gathers the facts for explanations. Each coordinator knows only its own zones, so the one that
 * was asked asks them all to measure their members. Each asks its relays first, since digests speak
 * only of groups.
 */
public final class StatisticsRequests {

  private static final int MAX_ASKED = 4;
  private static final int MAX_OWED = 64;

  private record Asked(
      long deadlineUs,
      Set<String> awaited,
      QueryStatistics statistics,
      Consumer<Optional<QueryStatistics>> done) {}

  private record Owed(long dueAtUs, String to, StatisticsRequest request, Roster roster) {}

  private final RoundContext context;
  private final TermRegistry registry;
  private final ZonePlans plans;
  private final GaugeCache gauges;
  private final Peers peers;
  private final RandomGenerator random;
  private final Map<Long, Asked> asked = new LinkedHashMap<>();
  private final Deque<Owed> owed = new ArrayDeque<>();

  /** When the relays were last asked for a survey, by the query's id. */
  private final Map<String, Long> surveyedAtUs = new HashMap<>();

  public StatisticsRequests(
      RoundContext context,
      TermRegistry registry,
      ZonePlans plans,
      Peers peers,
      RandomGenerator random) {
    this.context = context;
    this.registry = registry;
    this.plans = plans;
    this.gauges = new GaugeCache(context);
    this.peers = peers;
    this.random = random;
  }

  /**
   * Calls back once: with nothing if too many are under way.
   *
   * @param mayAsk tells whether so many members' readings can be afforded
   */
  public void ask(
      Query query,
      Roster roster,
      IntPredicate mayAsk,
      TimeFix now,
      Consumer<Optional<QueryStatistics>> done) {
    if (asked.size() >= MAX_ASKED) {
      done.accept(Optional.empty());
      return;
    }
    QueryStatistics statistics = new QueryStatistics(query, roster, context.scanner(), timetable());
    boolean asksRelays = query.expression().isOfGauges() && mayAsk.test(statistics.members());
    StatisticsRequest request = new StatisticsRequest(random.nextLong(), query, asksRelays);
    Set<String> awaited = new HashSet<>();
    context.catalog().placement().coordinators().stream()
        .map(CoordinatorEntry::id)
        .filter(id -> peers.isInTouch(id, now.monotonicUs()))
        .forEach(awaited::add);
    asked.put(
        request.id(),
        new Asked(
            now.monotonicUs() + context.answerTimes().explainWaitUs(), awaited, statistics, done));
    peers.broadcast(request);
    onRequest(context.self(), request, roster, now);
  }

  public void onRequest(String asker, StatisticsRequest request, Roster roster, TimeFix now) {
    if (owed.size() >= MAX_OWED) {
      return;
    }
    owed.add(
        new Owed(
            now.monotonicUs() + context.answerTimes().explainProbeUs(), asker, request, roster));
    if (request.asksRelays()) {
      request.query().expression().terms().stream()
          .flatMap(term -> ownedMembers(term, roster).stream())
          .distinct()
          .forEach(gauges::refresh);
    }
  }

  public void onGauges(RelaySession session, GaugeStatistics statistics) {
    gauges.put(session, statistics);
  }

  /** The predicate tells whether so many members' readings can be afforded. */
  public FilterSurvey surveyFilters(
      LiveQuery query, Roster roster, IntPredicate mayAsk, long nowUs) {
    surveyedAtUs.values().removeIf(atUs -> nowUs - atUs >= AnswerTimes.FILTER_SURVEY_US);
    IntPredicate isDue =
        members ->
            surveyedAtUs.putIfAbsent(query.standing().id(), nowUs) == null && mayAsk.test(members);
    return new FilterSurveyor(context, plans, gauges, roster).survey(query, isDue);
  }

  public void onReply(String sender, StatisticsReply reply) {
    Asked request = asked.get(reply.requestId());
    if (request != null && request.awaited().remove(sender)) {
      request.statistics().add(reply);
    }
  }

  /** Returns when to be called again. */
  public long poll(long nowUs) {
    while (!owed.isEmpty() && owed.element().dueAtUs() <= nowUs) {
      reply(owed.remove());
    }
    long nextUs = owed.isEmpty() ? Long.MAX_VALUE : owed.element().dueAtUs();
    for (Iterator<Asked> each = asked.values().iterator(); each.hasNext(); ) {
      Asked request = each.next();
      if (request.awaited().isEmpty() || request.deadlineUs() <= nowUs) {
        each.remove();
        request.done().accept(Optional.of(request.statistics()));
      } else {
        nextUs = Math.min(nextUs, request.deadlineUs());
      }
    }
    return nextUs;
  }

  private void reply(Owed debt) {
    Query query = debt.request().query();
    StatisticsReply reply =
        new StatisticsReply(
            debt.request().id(),
            debt.roster().version(),
            query.expression().isOfGauges() ? rowsOf(query, debt.roster()) : List.of(),
            query.expression().isOfGauges() ? List.of() : cellReportsOf(query));
    if (debt.to().equals(context.self())) {
      onReply(debt.to(), reply);
    } else {
      peers.send(debt.to(), reply);
    }
  }

  private List<Row> rowsOf(Query query, Roster roster) {
    List<Row> rows = new ArrayList<>();
    List<Term> terms = query.expression().terms();
    for (int term = 0; term < terms.size(); term++) {
      for (ZoneMembers members : ownedMembers(terms.get(term), roster)) {
        for (OfSource source : gauges.get(members).toList()) {
          rows.add(new Row(term, members.session().zone().number(), source));
        }
      }
    }
    return rows;
  }

  private List<Double> cellReportsOf(Query query) {
    return registry.queries().stream()
        .filter(live -> live.standing().query().equals(query))
        .findFirst()
        .map(live -> CellCosts.reportsPerBeat(live, plans.all()))
        .orElse(List.of());
  }

  private List<ZoneMembers> ownedMembers(Term term, Roster roster) {
    return gauges.ownedAmong(context.scanner().findMembers(term, roster), term, roster);
  }

  private Timetable timetable() {
    return context.catalog().settings().timetable();
  }
}
