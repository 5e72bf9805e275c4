package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertHistory;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one instant's answers, and is the only class that can give an answer an interval. It does
 * so only once the catalog has been confirmed after the instant, and under the roster that the
 * catalog gives for it. Other code decides when to ask, and which answers to hold back.
 */
public final class Certifier {
  /** The catalog, as this coordinator's replica has it. */
  public interface CatalogView {
    Catalog catalog();

    /** Calls back with true once the catalog holds all that was committed before this call. */
    void whenCurrent(Consumer<Boolean> done);
  }

  /** One value that a query asks for: a group of its members, or all of them. */
  public interface Group {
    SortedMap<String, String> labels();

    List<? extends ResolvedTerm> terms();

    AlertHistory alertHistory();
  }

  private final long instantUs;
  private final PartialMerger merger;
  private final CatalogView view;
  private final OutlierRegistry outliers;

  /** Null until the catalog has been confirmed. */
  private @Nullable Roster roster;

  private Timetable timetable;

  public Certifier(
      long instantUs, PartialMerger merger, CatalogView view, OutlierRegistry outliers) {
    this.instantUs = instantUs;
    this.merger = merger;
    this.view = view;
    this.outliers = outliers;
    this.timetable = view.catalog().settings().timetable();
  }

  /** Confirms the catalog, and if that succeeds calls back with the instant's roster. */
  public void confirm(TimeFix now, Consumer<Roster> done) {
    if (now.time().earliestUs() < instantUs) {
      throw new IllegalStateException("a confirmation before the instant would prove nothing");
    }
    view.whenCurrent(current -> onReply(current, done));
  }

  public boolean isConfirmed() {
    return roster != null;
  }

  public long expiresUs() {
    return timetable.expiryOf(instantUs);
  }

  /** Starts on some answers from the partials as they are now. */
  public Batch batch(AbsentZones absentZones) {
    return new Batch(absentZones);
  }

  private Roster confirmedRoster() {
    if (roster == null || !merger.countsOnly(roster)) {
      throw new IllegalStateException("the partials are not those of a confirmed roster");
    }
    return roster;
  }

  private void onReply(boolean current, Consumer<Roster> done) {
    Roster confirmed = view.catalog().rosters().at(instantUs);
    if (current && confirmed != null) {
      roster = confirmed;
      timetable = view.catalog().settings().timetable();
      done.accept(confirmed);
    }
  }

  /** What an answer gives as the reason for members in zones that nobody has spoken for. */
  public enum AbsentZones {
    AWAITED,
    SILENT
  }

  /** Answers that share their terms' results. It must not be kept while partials arrive. */
  public final class Batch {
    private final AbsentZones absentZones;
    private final Map<ResolvedTerm, TermResult> results = new HashMap<>();

    private Batch(AbsentZones absentZones) {
      this.absentZones = absentZones;
    }

    public Answer answer(StandingQuery standing, List<? extends Group> groups) {
      if (!standing.equals(view.catalog().queries().get(standing.id()))) {
        throw new IllegalArgumentException("the catalog has another revision of " + standing.id());
      }
      confirmedRoster();
      Alert alert = standing.query().alert();
      // A sum of no members is 0, but that is more likely a mistake in the selector than good news.
      boolean hasMembers =
          alert != null
              && groups.stream().anyMatch(group -> resultOf(group.terms().get(0)).members() > 0);
      List<Answer.Group> values = new ArrayList<>(groups.size());
      for (Group group : groups) {
        Result value = valueOf(standing.query(), group);
        if (alert != null) {
          Range evidence = hasMembers ? value.range() : null;
          value =
              value.withAlert(
                  group
                      .alertHistory()
                      .observe(alert, evidence, instantUs, view.catalog().settings().timetable()));
        }
        values.add(new Answer.Group(group.labels(), value));
      }
      return Answer.of(standing, instantUs, expiresUs(), values);
    }

    public TermResult resultOf(ResolvedTerm term) {
      return results.computeIfAbsent(term, this::merge);
    }

    private Result valueOf(Query query, Group group) {
      Expression expression = query.expression();
      List<Term> asked =
          expression.isGrouped() ? expression.ofGroup(group.labels()).terms() : expression.terms();
      TermResult first = resultOf(asked, group, 0);
      return expression.isRatio()
          ? first.estimateOver(resultOf(asked, group, 1), query.bound())
          : first.estimate(query);
    }

    private TermResult resultOf(List<Term> asked, Group group, int index) {
      ResolvedTerm term = group.terms().get(index);
      if (!term.term().equals(asked.get(index))) {
        throw new IllegalArgumentException(term.term() + " is not what the query asks for");
      }
      return resultOf(term);
    }

    private TermResult merge(ResolvedTerm term) {
      Roster roster = confirmedRoster();
      Metric metric = roster.metrics().get(term.metricIn(roster));
      MemberSet scope = term.resolveMembers(roster);
      TermSummary summary = merger.merge(term);
      if (summary.reporting() > scope.members()) {
        throw new IllegalStateException("more members were counted than " + term.term() + " has");
      }
      Interval assumed = metric.anyValue();
      if (summary.reporting() < scope.members()) {
        assumed = outliers.assumedOfMissing(scope, metric, instantUs);
        if (absentZones == AbsentZones.SILENT) {
          summary = summary.with(TermSummary.ofAbsent(merger.uncovered(scope)), term.reduction());
        }
      }
      return new TermResult(instantUs, expiresUs(), metric, scope.members(), summary, assumed);
    }
  }
}
