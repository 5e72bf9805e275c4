package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.evidence.StreakAsked;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks agents what they saw in the gaps of their series' waits. A request that is lost, or must
 * wait for its turn, leaves its group unknown, and is made at the next beat.
 */
final class GapInquiries {
  /** A series, and the gap that its agent's reply fills. */
  record Inquiry(Labels series, Gap gap) {}

  private static final int MAX_AWAITED = 2_000;

  /** A reply is awaited for this many beats. */
  private static final int PATIENCE_BEATS = 2;

  private final String self;
  private final Links links;
  private final Map<StreakRequest, Set<Gap>> awaited = new HashMap<>();
  private long sweptAtUs;

  GapInquiries(String self, Links links) {
    this.self = self;
    this.links = links;
  }

  void askAbout(Query query, Answer answer, Catalog catalog) {
    List<Inquiry> untold =
        answer.groups().stream()
            .map(group -> Finding.of(requireNonNull(group.result().alertDecision())))
            .filter(found -> found.gap() != null && !found.gap().isTold())
            .map(found -> new Inquiry(found.series(), requireNonNull(found.gap())))
            .toList();
    ask(query.expression().terms().get(0), untold, answer.timestampUs(), catalog);
  }

  void ask(Term term, List<Inquiry> untold, long instantUs, Catalog catalog) {
    Roster roster = untold.isEmpty() ? null : catalog.rosters().inForceAt(instantUs);
    if (roster == null) {
      return;
    }
    Timetable timetable = catalog.settings().timetable();
    long beatUs = timetable.beatAtOrBefore(instantUs);
    if (beatUs != sweptAtUs) {
      sweptAtUs = beatUs;
      awaited
          .keySet()
          .removeIf(old -> Math.abs(beatUs - old.beatUs()) > PATIENCE_BEATS * timetable.beatUs());
    }
    Subjects subjects = new Subjects(term);
    for (Inquiry found : untold) {
      String server = found.series().get(Schema.INSTANCE);
      Zone zone = Absentees.zoneOf(server, roster, catalog);
      if (zone == null || awaited.size() >= MAX_AWAITED) {
        continue;
      }
      EncodedExpression judged = subjects.expressionOf(zone.member(zone.positionOf(server)));
      CoordinatorEntry owner = catalog.placement().serverOf(zone.number());
      if (judged != null && owner != null) {
        long series = StreakRequest.idOf(term.keyOnServerOf(found.series()));
        ask(
            owner.id(),
            new StreakRequest(server, self, zone.number(), judged.id(), series, beatUs),
            found.gap());
      }
    }
  }

  /** Passes a coordinator's request on to the relay. */
  void forward(StreakAsked asked) {
    links.sendToZone(asked.request().zone(), asked);
  }

  /** Takes a reply or passes it on. It counts from the alert's next answer. */
  void onReply(StreakTold reply) {
    StreakRequest request = reply.streak().request();
    if (!request.asker().equals(self)) {
      links.sendToPeer(request.asker(), reply);
      return;
    }
    Set<Gap> gaps = awaited.remove(request);
    if (gaps != null) {
      gaps.forEach(gap -> gap.onTold(reply.streak()));
    }
  }

  private void ask(String owner, StreakRequest request, Gap gap) {
    boolean isNew = !awaited.containsKey(request);
    awaited.computeIfAbsent(request, first -> new HashSet<>()).add(gap);
    if (isNew && owner.equals(self)) {
      forward(new StreakAsked(request));
    } else if (isNew) {
      links.sendToPeer(owner, new StreakAsked(request));
    }
  }
}
