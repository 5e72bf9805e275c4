package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.Assessment;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The way from evaluation to delivery. An alert's answer is given its verdicts here, and is then
 * held against its pages. Any other answer passes unchanged.
 */
public final class Alerts {
  private final CatalogReplica replica;
  private final PageKeeper pages;
  private final LatestAnswers delivery;
  private final Map<String, AlertVerdicts> byQuery = new HashMap<>();

  /** The waits of unconfirmed alerts are kept apart, so that no answer ever rests on them. */
  private final Map<String, AlertVerdicts> byLastKnownRule = new HashMap<>();

  public Alerts(CatalogReplica replica, PageKeeper pages, LatestAnswers delivery) {
    this.replica = replica;
    this.pages = pages;
    this.delivery = delivery;
  }

  /** Returns the answer with its verdicts. Each wait counts the instant, offered or not. */
  public Answer decide(Assessment assessment) {
    if (!byLastKnownRule.isEmpty() && !assessment.parts().isEmpty()) {
      byLastKnownRule.remove(assessment.standing().id());
    }
    Silence evidence =
        assessment.parts().size() == 1 ? assessment.parts().get(0).evaluation().silence() : null;
    if (evidence != null) {
      pages.onEvidence(assessment.standing(), evidence, assessment.instantUs());
    }
    return decide(assessment, byQuery);
  }

  private Answer decide(Assessment assessment, Map<String, AlertVerdicts> pasts) {
    if (assessment.parts().isEmpty()) {
      return assessment.answer(AnswerAssembler.Part::evaluation);
    }
    StandingQuery standing = assessment.standing();
    Catalog catalog = replica.catalog();
    return pasts
        .computeIfAbsent(standing.id(), first -> new AlertVerdicts(standing.query()))
        .decide(assessment, pages.rowsOf(standing.id()), catalog.settings().timetable());
  }

  /** Delivers an answer, as far as an alert's pages allow it to be told. */
  public void offer(Answer answer) {
    delivery.offer(answer.result().alert() == null ? answer : pages.review(answer));
  }

  /**
   * Delivers an unconfirmed answer, which has no verdict. The groups that certainly fire by the
   * last known rule get pages, since nobody beyond a cut can hear their servers.
   */
  public void offerUnconfirmed(Answer answer, Assessment asLastKnown) {
    pages.pageWithoutRows(answer, decide(asLastKnown, byLastKnownRule));
    delivery.offer(answer);
  }

  /** Delivers an answer that another thread has decided, and has held against its pages. */
  public void offerReviewed(Answer answer) {
    delivery.offer(answer);
  }

  /** Returns whether an answer's list is cut, and the series beyond it get pages all the same. */
  public static boolean readsTheRestInTurns(Query query, Answer answer) {
    Term term = UnlistedSeries.isCut(answer) ? UnlistedSeries.termOf(query) : null;
    return term != null && (!query.waitsOnEachSeries() || Gap.isCondition(term));
  }

  /** Returns whether an {@code absent}'s row says that its last holders are all in maintenance. */
  public static boolean awaitsMaintenance(String query, Catalog catalog) {
    Collection<Page> rows = catalog.pages().of(query).values();
    return rows.size() == 1 && LastHolders.areRestingFor(rows.iterator().next(), catalog);
  }

  /** Forgets an alert that this thread gives up. If it returns, its wait goes on from its row. */
  public void forget(String id) {
    byQuery.remove(id);
    byLastKnownRule.remove(id);
    pages.forget(id);
  }

  /** Forgets the past of an alert that has been deleted, or now asks something else. */
  public void onQueryChanged(String id) {
    StandingQuery query = replica.catalog().queryOrQuestion(id);
    for (Map<String, AlertVerdicts> pasts : List.of(byQuery, byLastKnownRule)) {
      pasts.computeIfPresent(
          id, (same, past) -> query != null && past.servesFor(query.query()) ? past : null);
    }
  }
}
