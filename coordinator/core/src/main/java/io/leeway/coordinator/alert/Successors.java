package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.time.ReportTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Looks for successors of the forgotten senders that hold one alert's pages. It runs the searches
 * of one page at a time, and repeats them at growing intervals for as long as the page is held.
 */
final class Successors {
  private static final int MOST_HOLDS = 1_000;

  /** The senders that one server keeps in one group, whatever their pods. */
  private record Hold(String server, SortedMap<String, String> group) {}

  private record Turn(long dueAtUs, long waitUs) {}

  private final SeriesTurns agents;
  private final Map<Hold, Turn> turns = new HashMap<>(0);
  private final List<SuccessorSearch> searches = new ArrayList<>(0);
  private long beatUs = Long.MIN_VALUE;

  Successors(SeriesTurns agents) {
    this.agents = agents;
  }

  /** Takes each answer. */
  void follow(Answer answer, Catalog catalog) {
    long latestUs = catalog.settings().timetable().beatAtOrBefore(answer.timestampUs());
    if (latestUs != beatUs && !(turns.isEmpty() && searches.isEmpty())) {
      searches.removeIf(
          search -> !search.advance(latestUs, answer.result().coverage().missing(), catalog));
      turns
          .values()
          .removeIf(turn -> turn.dueAtUs() + ReportTimes.LONGEST_SEARCH_PAUSE_US < latestUs);
    }
    beatUs = latestUs;
  }

  /** Takes an active row that a sender of some server holds open, or may. */
  void onHeld(Page row, String server, Finding found, Catalog catalog) {
    Silence evidence = found.evidence();
    Zone zone = searches.isEmpty() ? catalog.rosters().zoneOf(server) : null;
    if (evidence == null || zone == null) {
      return;
    }
    List<String> passingLabels = catalog.settings().passingLabels();
    SortedMap<String, String> group = new TreeMap<>(row.group());
    group.keySet().removeIf(name -> name.equals(Schema.INSTANCE) || passingLabels.contains(name));
    Hold hold = new Hold(server, group);
    Turn last = turns.get(hold);
    if (last == null ? turns.size() >= MOST_HOLDS : beatUs < last.dueAtUs()) {
      return;
    }
    long waitUs =
        last == null
            ? ReportTimes.SHORTEST_SEARCH_PAUSE_US
            : Math.min(2 * last.waitUs(), ReportTimes.LONGEST_SEARCH_PAUSE_US);
    turns.put(hold, new Turn(beatUs + waitUs, waitUs));
    SenderCensus.Scope scope =
        new SenderCensus.Scope(group, passingLabels, SenderCensus.Task.COUNT, 0);
    for (Witnesses term : evidence.witnessesWithLenders().stream().flatMap(List::stream).toList()) {
      Member holder = ForgottenSenders.memberOf(term, zone.number(), server);
      if (holder != null) {
        searches.add(new SuccessorSearch(agents, term, holder, zone.number(), scope, row, beatUs));
      }
    }
  }
}
