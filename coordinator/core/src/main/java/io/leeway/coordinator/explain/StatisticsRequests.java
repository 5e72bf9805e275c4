package io.leeway.coordinator.explain;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsReply.Row;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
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
 * was asked has them all take a census. They probe first: of a metric that no query needs, a
 * coordinator has heard nothing since the session began.
 */
public final class StatisticsRequests {

  private static final int MAX_ASKED = 4;
  private static final int MAX_OWED = 64;

  private record Asked(
      long deadlineUs,
      Set<String> awaited,
      QueryStatistics canvass,
      Consumer<Optional<QueryStatistics>> done) {}

  private record Owed(long dueAtUs, String to, StatisticsRequest inquiry, Roster roster) {}

  private record Stake(int term, RelaySession relaySession, SourceSet group) {}

  private final RoundContext around;
  private final Peers peers;
  private final RandomGenerator random;
  private final Map<Long, Asked> asked = new LinkedHashMap<>();
  private final Deque<Owed> owed = new ArrayDeque<>();

  public StatisticsRequests(RoundContext around, Peers peers, RandomGenerator random) {
    this.around = around;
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
    QueryStatistics canvass =
        new QueryStatistics(query, roster, around.scanner(), timetable(), around.poolsSums());
    StatisticsRequest inquiry =
        new StatisticsRequest(random.nextLong(), query, mayProbe.test(canvass.members()));
    Set<String> awaited = new HashSet<>();
    around.catalog().placement().coordinators().stream()
        .map(CoordinatorEntry::id)
        .filter(id -> peers.isInTouch(id, now.monotonicUs()))
        .forEach(awaited::add);
    asked.put(
        inquiry.id(),
        new Asked(now.monotonicUs() + AnswerTimes.EXPLAIN_WAIT_US, awaited, canvass, done));
    peers.broadcast(inquiry);
    onInquiry(around.self(), inquiry, roster, now);
  }

  public void onInquiry(String asker, StatisticsRequest inquiry, Roster roster, TimeFix now) {
    if (owed.size() >= MAX_OWED) {
      return;
    }
    owed.add(new Owed(now.monotonicUs() + AnswerTimes.EXPLAIN_PROBE_US, asker, inquiry, roster));
    if (inquiry.probe()) {
      long beatUs =
          timetable().beatAtOrBefore(now.time().earliestUs() - AnswerTimes.EXPLAIN_REPORTS_US);
      for (Stake stake : stakes(inquiry.query(), roster)) {
        BitSet sources = new BitSet();
        stake.group().sources().addTo(sources);
        around.sendToRelay(stake.relaySession(), new Probe(beatUs, sources, List.of()));
      }
    }
  }

  public void onCensus(String sender, StatisticsReply census) {
    Asked inquiry = asked.get(census.inquiry());
    if (inquiry != null && inquiry.awaited().remove(sender)) {
      inquiry.canvass().add(census);
    }
  }

  /** Returns when to be called again. */
  public long poll(long nowUs) {
    while (!owed.isEmpty() && owed.element().dueAtUs() <= nowUs) {
      reply(owed.remove());
    }
    long nextUs = owed.isEmpty() ? Long.MAX_VALUE : owed.element().dueAtUs();
    for (Iterator<Asked> each = asked.values().iterator(); each.hasNext(); ) {
      Asked inquiry = each.next();
      if (inquiry.awaited().isEmpty() || inquiry.deadlineUs() <= nowUs) {
        each.remove();
        inquiry.done().accept(Optional.of(inquiry.canvass()));
      } else {
        nextUs = Math.min(nextUs, inquiry.deadlineUs());
      }
    }
    return nextUs;
  }

  private void reply(Owed debt) {
    List<Row> rows = new ArrayList<>();
    for (Stake stake : stakes(debt.inquiry().query(), debt.roster())) {
      int zone = stake.relaySession().zone().number();
      for (int i = 0; i < stake.group().sources().size(); i++) {
        int source = stake.group().sources().get(i);
        Sample sample = stake.relaySession().last(source, stake.group().metric());
        if (sample != null && Float.isFinite(sample.noise())) {
          rows.add(new Row(stake.term(), zone, source, sample.reading(), sample.noise()));
        }
      }
    }
    StatisticsReply census =
        new StatisticsReply(debt.inquiry().id(), debt.roster().version(), rows);
    if (debt.to().equals(around.self())) {
      onCensus(debt.to(), census);
    } else {
      peers.send(debt.to(), census);
    }
  }

  /** The members in each of this coordinator's zones, for each term. */
  private List<Stake> stakes(Query query, Roster roster) {
    List<Stake> stakes = new ArrayList<>();
    List<Term> terms = query.expression().terms();
    for (int term = 0; term < terms.size(); term++) {
      int metric = roster.metricIndex(terms.get(term).metric());
      for (Slice slice :
          around.scanner().findMembers(terms.get(term).selector(), roster).slices()) {
        RelaySession relaySession = around.relaySessions().get(slice.zone().number());
        if (metric >= 0 && relaySession != null && relaySession.matches(roster)) {
          stakes.add(new Stake(term, relaySession, new SourceSet(metric, slice.positions())));
        }
      }
    }
    return stakes;
  }

  private Timetable timetable() {
    return around.catalog().settings().timetable();
  }
}
