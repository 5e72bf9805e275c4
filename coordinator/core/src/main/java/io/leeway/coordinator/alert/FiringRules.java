package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import java.util.HashMap;
import java.util.Map;

/** Says what a {@link Firing} makes of its group's row, and when the catalog records all of it. */
final class FiringRules {
  /** What has become of an alert since it fired. */
  private enum Edit {
    NONE,
    OF_WAITS,
    OF_QUESTION
  }

  private static final int MAX_PARSED = 1_000;
  private static final Labels OVERFLOW = Labels.of(Page.OVERFLOW);

  /** The texts of the alerts that have been edited since they fired. */
  private final Map<String, Query> parsed = new HashMap<>();

  /**
   * Returns a row as it is with a firing. An edit of the alert counts as it would have if the row
   * had been written before it.
   *
   * @param latestUs the latest date that a new row may have
   */
  Page after(Page row, Firing firing, StandingQuery query, Catalog catalog, long latestUs) {
    Edit edit = editSince(firing, query);
    long firedUs = firing.page().atUs();
    Excused silent = firing.page().excused();
    if (row.isActive()) {
      boolean hasHeardOfIt = row.phase() == Page.Phase.OPEN || row.atUs() > firedUs;
      if (edit == Edit.OF_QUESTION) {
        return row;
      } else if (edit == Edit.OF_WAITS && hasHeardOfIt && row.isSent()) {
        return row.excusing(row.excused().among(silent));
      }
    } else {
      // The group may have fired without room, through a member that has been missing since.
      Page overflow = catalog.pages().of(query.id()).get(OVERFLOW);
      silent = overflow != null && overflow.isActive() ? overflow.excused().among(silent) : silent;
      // An end that does not cover this firing did not know of it, however late it is dated.
      firedUs = Math.max(firedUs, Math.min(row.atUs(), latestUs));
    }
    Sighting seen = Sighting.firing(firedUs, silent, firing.page().members());
    Page next = PageRules.next(row, seen, Long.MAX_VALUE, 0);
    if (!next.isActive()) {
      return next;
    }
    next = row.isActive() ? next : next.valued(firing.page().value());
    return switch (edit) {
      case NONE -> next;
      case OF_WAITS -> next.withoutItsWait(catalog.settings().timetable().beatUs());
      case OF_QUESTION ->
          next.excusing(Excused.EVERYBODY)
              .moved(Page.Phase.CLOSING, Math.max(firedUs, query.sinceUs()));
    };
  }

  /** Returns whether a firing would change nothing in its row, or in the one that stands for it. */
  boolean isInItsRow(Firing firing, StandingQuery query, Catalog catalog) {
    Page row = catalog.pages().rowOf(query.id(), firing.page().group());
    if (row.phase() == Page.Phase.GONE && !catalog.pages().hasRoomFor(query, row)) {
      return isInItsRow(firing.overflowed(), query, catalog);
    }
    return row.isActive() && after(row, firing, query, catalog, 0).equals(row);
  }

  /**
   * Returns whether the group's page has ended since a firing, and waited for every server that the
   * firing heard. An end takes two beats, so one of the very next beat began before the firing.
   */
  boolean hasEnded(Firing firing, StandingQuery query, Catalog catalog) {
    Page fired = firing.page();
    Page row = catalog.pages().of(query.id()).get(fired.labels());
    Page end = catalog.pages().ends().latestOf(query.id(), fired.labels());
    return (row == null || !row.isActive())
        && end != null
        && end.atUs() > fired.atUs() + catalog.settings().timetable().beatUs()
        && (editSince(firing, query) == Edit.OF_QUESTION
            || end.excused().among(fired.excused()).equals(end.excused()));
  }

  /** Returns whether a firing is of a question that its alert no longer asks. */
  boolean isOfAnotherQuestion(Firing firing, StandingQuery query) {
    return editSince(firing, query) == Edit.OF_QUESTION;
  }

  /** A firing whose text is not known keeps its list, so that its page ends only on evidence. */
  private Edit editSince(Firing firing, StandingQuery query) {
    if (firing.sinceUs() == query.sinceUs()) {
      return Edit.NONE;
    } else if (firing.asked().isEmpty()) {
      return Edit.OF_WAITS;
    } else if (parsed.size() > MAX_PARSED) {
      parsed.clear();
    }
    Query asked = parsed.computeIfAbsent(firing.asked(), Query::parseStored);
    if (asked.meansTheSameAs(query.query())) {
      return Edit.NONE;
    }
    return asked.differsOnlyInWaitsFrom(query.query()) ? Edit.OF_WAITS : Edit.OF_QUESTION;
  }
}
