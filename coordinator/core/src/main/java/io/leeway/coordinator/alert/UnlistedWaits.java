package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.alert.UnlistedSeries.Offender;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the "for" of the series that are read only in turns. No coordinator sees each beat of such a
 * wait, so the series' agent is asked since when the condition has held.
 */
final class UnlistedWaits {
  /** This is more than an alert has room for, so the rest would overflow in any case. */
  private static final int MAX_WAITS = 10_000;

  private static final class Wait {
    Offender offender;

    /** No earlier beat counts. */
    long sinceUs;

    /** The question that its agent has been asked. */
    @Nullable Gap asked;

    Wait(Offender offender, long sinceUs) {
      this.offender = offender;
      this.sinceUs = sinceUs;
    }
  }

  private final GapInquiries agents;
  private final Map<Labels, Wait> byGroup = new TreeMap<>();

  UnlistedWaits(GapInquiries agents) {
    this.agents = agents;
  }

  /** Takes the series that have just been read, and returns those whose waits have run. */
  List<Offender> due(
      List<Offender> found, StandingQuery query, Term term, Answer answer, Catalog catalog) {
    long forUs = requireNonNull(query.query().alert()).forUs();
    if (forUs == 0) {
      return found;
    }
    Timetable timetable = catalog.settings().timetable();
    List<Offender> due = new ArrayList<>(0);
    for (Offender offender : found) {
      if (offender.heldFromUs() != Offender.UNTOLD) {
        long sinceUs = Math.max(offender.heldFromUs(), query.sinceUs());
        if (sinceUs <= timetable.beatAtOrBefore(offender.instantUs() - forUs)) {
          due.add(offender);
        }
      } else if (byGroup.size() < MAX_WAITS) {
        // An agent keeps the streaks of a list that tests nothing only once it has been asked.
        long sinceUs = Gap.isCondition(term) ? query.sinceUs() : Long.MIN_VALUE;
        byGroup.computeIfAbsent(Labels.of(offender.group()), first -> new Wait(offender, sinceUs))
                .offender =
            offender;
      }
    }
    long beatUs = timetable.beatAtOrBefore(answer.timestampUs());
    List<GapInquiries.Inquiry> inquiries = new ArrayList<>(0);
    for (Iterator<Wait> waits = byGroup.values().iterator(); waits.hasNext(); ) {
      Wait wait = waits.next();
      Offender offender = wait.offender;
      Zone zone = catalog.rosters().homeOf(offender.server());
      Gap asked = wait.asked;
      if (zone == null
          || zone.maintenance().containsKey(offender.server())
          || catalog.pages().rowOf(query.id(), offender.group()).phase() == Page.Phase.OPEN
          || (asked != null && asked.isTold() && !asked.hasHeldFrom(beatUs))) {
        waits.remove();
      } else if (asked != null && asked.isTold()) {
        long heldAtUs = asked.lastBeatUs() + timetable.beatUs();
        wait.asked = null;
        wait.sinceUs = Math.max(Math.max(wait.sinceUs, query.sinceUs()), asked.heldFromUs());
        if (wait.sinceUs <= timetable.beatAtOrBefore(heldAtUs - forUs)) {
          due.add(new Offender(offender.group(), offender.series(), offender.value(), heldAtUs));
          waits.remove();
        }
      } else if (wait.sinceUs <= timetable.beatAtOrBefore(beatUs - forUs)
          && !answer.result().coverage().missing().sources().contains(offender.server())) {
        wait.asked = asked == null ? new Gap(beatUs - timetable.beatUs(), null) : asked;
        inquiries.add(new GapInquiries.Inquiry(offender.series(), wait.asked));
      }
    }
    agents.ask(term, inquiries, answer.timestampUs(), catalog);
    return due;
  }
}
