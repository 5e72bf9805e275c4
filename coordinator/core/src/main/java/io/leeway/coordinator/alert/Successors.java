package io.leeway.coordinator.alert;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.SenderCount;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.ReportTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Looks for successors of the forgotten senders that hold one alert's pages. It runs the searches
 * of one page at a time, and repeats them at growing intervals for as long as the page is held.
 *
 * <p>While a page's condition holds, it also counts the senders of its group now and then, for its
 * row to keep. A server that later restarts or dies takes its own memory of them along.
 */
final class Successors {
  private static final int MOST_HOLDS = 1_000;

  /** The senders that one server keeps in one group, whatever their pods. */
  private record Hold(String server, SortedMap<String, String> group) {}

  private record Turn(long dueAtUs, long waitUs) {}

  /** The latest count of a group, which is none while its polls are under way. */
  private record Count(long atUs, SenderCount senders) {}

  private final SeriesTurns agents;
  private final Map<SortedMap<String, String>, Count> counts = new HashMap<>(0);

  /** One group is counted at a time, with a poll for each term. */
  private List<SenderPoll> polls = List.of();

  private SortedMap<String, String> polled = Collections.emptySortedMap();

  /** When no server was last found to be pushed the alert's metrics. */
  private long unpushedAtUs = Long.MIN_VALUE;

  private final Map<Hold, Turn> turns = new HashMap<>(0);
  private final List<SuccessorSearch> searches = new ArrayList<>(0);
  private long beatUs = Long.MIN_VALUE;

  Successors(SeriesTurns agents) {
    this.agents = agents;
  }

  /** Takes each answer, with the alert's rows. */
  void follow(Answer answer, Collection<Page> rows, Catalog catalog) {
    long latestUs = catalog.settings().timetable().beatAtOrBefore(answer.timestampUs());
    if (latestUs != beatUs && !counts.isEmpty()) {
      advanceCounts(latestUs, answer.result().coverage().missing(), rows, catalog);
    }
    if (latestUs != beatUs && !(turns.isEmpty() && searches.isEmpty())) {
      searches.removeIf(
          search -> !search.advance(latestUs, answer.result().coverage().missing(), catalog));
      turns
          .values()
          .removeIf(turn -> turn.dueAtUs() + ReportTimes.LONGEST_SEARCH_PAUSE_US < latestUs);
    }
    beatUs = latestUs;
  }

  /** Takes an active row whose condition holds. */
  void onHolding(Page row, Finding found, Catalog catalog) {
    Silence evidence = found.evidence();
    long dueUs = beatUs - ReportTimes.LONGEST_SEARCH_PAUSE_US;
    if (evidence == null || unpushedAtUs > dueUs) {
      return;
    }
    SenderCensus.Scope scope = scopeOf(row, catalog);
    Count last = counts.get(scope.group());
    if (polls.isEmpty() && (last == null ? counts.size() < MOST_HOLDS : last.atUs() <= dueUs)) {
      beginCount(scope, evidence, catalog);
    }
  }

  /**
   * Returns the count that an active row should have. It may be finished after a sender's death.
   */
  SenderCount countOf(Page row, Catalog catalog) {
    Count last = counts.isEmpty() ? null : counts.get(scopeOf(row, catalog).group());
    return last == null ? row.senders() : row.senders().orMore(last.senders());
  }

  private void beginCount(SenderCensus.Scope scope, Silence evidence, Catalog catalog) {
    Set<Profile> pushed = PushedServers.profilesOf(evidence.query(), catalog.profiles());
    if (pushed.isEmpty()) {
      unpushedAtUs = beatUs;
      return;
    }
    polled = scope.group();
    counts.put(polled, new Count(beatUs, SenderCount.NONE));
    List<List<Witnesses>> terms = evidence.witnessesWithLenders();
    // A sender that is forgotten before its server is asked must still count.
    SenderCensus.Scope withTheKept = scope.with(SenderCensus.Task.COUNT_AS_HOLDER, 0);
    polls =
        IntStream.range(0, terms.size())
            .mapToObj(
                term ->
                    new SenderPoll(
                            agents,
                            term,
                            terms.get(term).get(0),
                            any -> withTheKept,
                            beatUs,
                            beatUs)
                        .askingEach(
                            record ->
                                record != null && record.profiles().anyMatch(pushed::contains)))
            .toList();
    for (int term = 0; term < polls.size(); term++) {
      polls.get(term).advance(beatUs, evidence.missing().get(term), catalog);
    }
  }

  /** Takes an active row that a sender of some server holds open, or may. */
  void onHeld(Page row, String server, Finding found, Catalog catalog) {
    Silence evidence = found.evidence();
    Zone zone = searches.isEmpty() ? catalog.rosters().zoneOf(server) : null;
    if (evidence == null || zone == null) {
      return;
    }
    SenderCensus.Scope scope = scopeOf(row, catalog);
    Hold hold = new Hold(server, scope.group());
    Turn last = turns.get(hold);
    if (last == null ? turns.size() >= MOST_HOLDS : beatUs < last.dueAtUs()) {
      return;
    }
    long waitUs =
        last == null
            ? ReportTimes.SHORTEST_SEARCH_PAUSE_US
            : Math.min(2 * last.waitUs(), ReportTimes.LONGEST_SEARCH_PAUSE_US);
    turns.put(hold, new Turn(beatUs + waitUs, waitUs));
    List<List<Witnesses>> terms = evidence.witnessesWithLenders();
    for (int index = 0; index < terms.size(); index++) {
      for (Witnesses term : terms.get(index)) {
        Member holder = ForgottenSenders.memberOf(term, zone.number(), server);
        boolean isLender = !term.equals(terms.get(index).get(0));
        SenderCount counted =
            isLender || !row.senders().includes(server) ? SenderCount.NONE : row.senders();
        if (holder != null) {
          searches.add(
              new SuccessorSearch(
                  agents, index, term, holder, zone.number(), scope, row, counted, beatUs));
        }
      }
    }
  }

  private void advanceCounts(
      long latestUs, MissingMembers missing, Collection<Page> rows, Catalog catalog) {
    if (!polls.isEmpty()
        && polls.stream()
            .filter(poll -> poll.advance(latestUs, missing, catalog))
            .toList()
            .isEmpty()) {
      Set<String> uncounted = new HashSet<>();
      Map<Integer, Integer> byKind = new HashMap<>();
      polls.forEach(poll -> uncounted.addAll(poll.uncounted()));
      polls.forEach(
          poll ->
              byKind.putAll(poll.sum(one -> !uncounted.contains(one), SenderCensus.Count::had)));
      counts.replace(polled, new Count(latestUs, SenderCount.of(byKind, uncounted)));
      polls = List.of();
    }
    Set<SortedMap<String, String>> paging =
        rows.stream()
            .filter(Page::isActive)
            .map(row -> scopeOf(row, catalog).group())
            .collect(toSet());
    counts.keySet().retainAll(paging);
    polls = paging.contains(polled) ? polls : List.of();
  }

  private static SenderCensus.Scope scopeOf(Page row, Catalog catalog) {
    List<String> passingLabels = catalog.settings().passingLabels();
    SortedMap<String, String> group = new TreeMap<>(row.group());
    group.keySet().removeIf(name -> name.equals(Schema.INSTANCE) || passingLabels.contains(name));
    return new SenderCensus.Scope(group, passingLabels, SenderCensus.Task.COUNT, 0);
  }
}
