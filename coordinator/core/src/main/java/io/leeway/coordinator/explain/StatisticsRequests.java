package io.leeway.coordinator.explain;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsReply.Row;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
 * was asked asks them all to measure their members. They probe first: of a metric that no query
 * needs, a coordinator has heard nothing since the session began.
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

  private record ZoneMembers(int term, RelaySession relaySession, SourceSet group) {}

  private final RoundContext context;
  private final Peers peers;
  private final RandomGenerator random;
  private final Map<Long, Asked> asked = new LinkedHashMap<>();
  private final Deque<Owed> owed = new ArrayDeque<>();

  public StatisticsRequests(RoundContext context, Peers peers, RandomGenerator random) {
    this.context = context;
    this.peers = peers;
    this.random = random;
  }

  /**
   * Calls back once: with nothing if too many are under way.
   *
   * @param mayProbe tells whether so many members' readings can be afforded
   */
  public void ask(
      Query query,
      Roster roster,
      IntPredicate mayProbe,
      TimeFix now,
      Consumer<Optional<QueryStatistics>> done) {
    if (asked.size() >= MAX_ASKED) {
      done.accept(Optional.empty());
      return;
    }
    QueryStatistics statistics = new QueryStatistics(query, roster, context.scanner(), timetable());
    StatisticsRequest request =
        new StatisticsRequest(random.nextLong(), query, mayProbe.test(statistics.members()));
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
    List<Row> rows = new ArrayList<>();

    StatisticsReply reply = new StatisticsReply(debt.request().id(), debt.roster().version(), rows);
    if (debt.to().equals(context.self())) {
      onReply(debt.to(), reply);
    } else {
      peers.send(debt.to(), reply);
    }
  }

  /** The members in each of this coordinator's zones, for each term. */
  private List<ZoneMembers> ownedMembers(Query query, Roster roster) {
    List<ZoneMembers> ownedMembers = new ArrayList<>();
    List<Term> terms = query.expression().terms();
    for (int term = 0; term < terms.size(); term++) {
      int metric = roster.metricIndex(terms.get(term).metric());
      for (Slice slice : context.scanner().findMembers(terms.get(term), roster).slices()) {
        RelaySession relaySession = context.relaySessions().get(slice.zone().number());
        if (metric >= 0 && relaySession != null && relaySession.matches(roster)) {
          ownedMembers.add(
              new ZoneMembers(term, relaySession, new SourceSet(metric, slice.positions())));
        }
      }
    }
    return ownedMembers;
  }

  private Timetable timetable() {
    return context.catalog().settings().timetable();
  }
}
