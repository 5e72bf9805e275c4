package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.formula.LabelMap;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.expression.PackedLabels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Joins the evaluations of a query's groups of members into one answer. */
public final class AnswerAssembler {
  /** A group of members, with the server labels that they share. */
  public record Part(SortedMap<String, String> labels, Evaluation evaluation) {}

  private final StandingQuery standing;
  private final Expression expression;
  private final long instantUs;
  private final long expiresUs;
  private final BitSet unlistedData = new BitSet(0);

  public AnswerAssembler(StandingQuery standing, long instantUs, long expiresUs) {
    this.standing = standing;
    this.expression = standing.query().expression();
    this.instantUs = instantUs;
    this.expiresUs = expiresUs;
  }

  /** Notes which of a group's terms have data, which no listed group may show. */
  public void noteUnlistedData(Map<String, String> group, IntPredicate hasData) {
    IntStream.range(0, expression.termsBeforeGuards())
        .filter(term -> hasData.test(indexIn(group, term)))
        .forEach(unlistedData::set);
  }

  /** Returns a term's index in a group. Where members lack a label, a gauge's mean is two terms. */
  private int indexIn(Map<String, String> group, int term) {
    if (group.size() == expression.by().size() || !expression.isOfGauges()) {
      return term;
    }
    return term
        + (int)
            expression.uses().stream()
                .limit(term)
                .filter(use -> use.aggregate() == Aggregate.AVG)
                .count();
  }

  private boolean hasListedData(List<Part> parts, int term) {
    for (Part part : parts) {
      if (part.evaluation().hasData(indexIn(part.labels(), term))) {
        return true;
      }
    }
    return false;
  }

  /** For an instant whose roster and queries are confirmed. */
  public Assessment confirmed(List<Part> parts) {
    Query query = standing.query();
    if (query.alert() == null) {
      return Assessment.of(standing, assemble(parts, Part::evaluation));
    }
    if (parts.isEmpty() && (query.manner().allowsNoSeries() || hasData(parts))) {
      Result none = Result.ofUnlisted(Truth.FALSE, Truth.FALSE, Coverage.NONE);
      AlertDecision clear = AlertDecision.of(AlertState.CLEAR, Basis.ALL);
      return Assessment.of(standing, answer(none.withAlert(clear), List.of(), UnlistedAlerts.NONE));
    }
    boolean hasData = hasData(parts);
    boolean lacksGauge = !hasData && expression.isOfGauges() && !mayHoldWithout(parts);
    if (lacksGauge && parts.stream().allMatch(this::hasAllLabels)) {
      // A sum of no members is 0, but that is more likely a mistake in the selector than good news.
      return Assessment.of(standing, assemble(parts, part -> undecided(part.evaluation())));
    }
    List<Part> open =
        hasData
            ? parts
            : parts.stream()
                .map(part -> new Part(part.labels(), lackingData(part.evaluation(), lacksGauge)))
                .toList();
    return new Assessment(standing, instantUs, open, verdicts -> assemble(open, verdicts));
  }

  public Assessment unconfirmed(List<Part> parts) {
    return Assessment.of(
        standing, assemble(parts, part -> undecided(part.evaluation().map(Result::unconfirmed))));
  }

  /** Makes an answer in which some servers are in several groups count each of them once. */
  public Answer withMembersOf(List<Part> disjoint, Answer answer) {
    Coverage once = coverageOf(disjoint);
    boolean tolerated = answer.result().coverage().tolerated();
    Coverage coverage =
        new Coverage(
            once.members(),
            once.missing(),
            tolerated,
            once.excluded(),
            once.partial(),
            0,
            once.gaps(),
            once.unreported());
    return answer(answer.result().withCoverage(coverage), answer.groups(), answer.unlisted());
  }

  /** A gauge's sum of no members is 0, which must not fire an alert either. */
  private static Evaluation lackingData(Evaluation evaluation, boolean lacksGauge) {
    return lacksGauge ? evaluation.neverFailing().withValuesUndecided() : evaluation.neverFailing();
  }

  private Evaluation undecided(Evaluation evaluation) {
    return standing.query().alert() == null
        ? evaluation
        : evaluation.map(result -> result.withAlert(AlertDecision.UNKNOWN));
  }

  /** Whether every term that the query needs has data in some group. */
  private boolean hasData(List<Part> parts) {
    boolean any = standing.query().manner().allowsNoSeries();
    for (int index = 0; index < parts.size() && !any; index++) {
      any = !parts.get(index).evaluation().values().isEmpty();
    }
    for (int term = 0; term < expression.uses().size(); term++) {
      boolean has = unlistedData.get(term) || hasListedData(parts, term);
      if (!has && expression.uses().get(term).need() == Need.REQUIRED) {
        return false;
      }
      any |= has;
    }
    return any;
  }

  /**
   * Returns whether the condition can hold by the terms that have data, as one side of "or" can.
   */
  private boolean mayHoldWithout(List<Part> parts) {
    return expression.formula().mayHaveResult(term -> hasListedData(parts, term));
  }

  private Answer assemble(List<Part> parts, Function<Part, Evaluation> finish) {
    if (!expression.hasLabels()) {
      return answer(finish.apply(parts.get(0)).result(), List.of(), UnlistedAlerts.NONE);
    }
    List<Answer.Group> groups = new ArrayList<>(parts.size());
    List<Answer.Group> gone = new ArrayList<>();
    List<UnlistedAlerts.Others> others = new ArrayList<>(parts.size());
    for (Part part : parts) {
      Evaluation evaluation = finish.apply(part);
      for (Value value : evaluation.values()) {
        groups.add(new Answer.Group(labelsOf(part, value), value.result()));
      }
      for (Value value : evaluation.gone()) {
        gone.add(new Answer.Group(labelsOf(part, value), value.result()));
      }
      Value rest = evaluation.rest();
      if (rest != null) {

        others.add(new UnlistedAlerts.Others(part.labels(), rest.result()));
      }
    }
    boolean isCut = groups.size() > Grouping.MAX_GROUPS;
    if (isCut && standing.query().alert() == null) {
      return Answer.unavailable(standing, instantUs, expiresUs, Reason.TOO_MANY_GROUPS);
    } else if (isCut) {
      // An alert must still page for all its groups, so it lists the gravest and keeps the others.
      groups.sort(
          Comparator.comparing((Answer.Group group) -> requireNonNull(group.result().alert()))
              .reversed());
      List<Answer.Group> beyond = groups.subList(Grouping.MAX_GROUPS, groups.size());
      gone.addAll(beyond);
      beyond.clear();
    }
    List<Result> listed = new ArrayList<>(groups.size());
    for (Answer.Group group : groups) {
      listed.add(group.result());
    }
    List<Result> rests = new ArrayList<>(others.size());
    for (UnlistedAlerts.Others some : others) {
      rests.add(some.result());
    }
    Result whole = rests.isEmpty() ? Result.ofGroups(listed) : sumUp(parts, listed, rests);
    if (isCut && whole.status() != Status.UNAVAILABLE) {
      Result unlisted = Result.ofUnlisted(Truth.TRUE, Truth.TRUE, whole.coverage());
      whole = Result.ofGroups(List.of(whole, unlisted), whole.coverage());
    }
    if (standing.query().alert() == null) {
      others.removeIf(some -> some.result().actOn() != null);
      return answer(whole, groups, new UnlistedAlerts(List.of(), others));
    } else if (whole.status() == Status.UNAVAILABLE) {
      return answer(whole.withAlert(AlertDecision.UNKNOWN), groups, UnlistedAlerts.NONE);
    }
    List<AlertDecision> decisions = new ArrayList<>(listed.size() + rests.size() + gone.size());
    for (List<Result> some : List.of(listed, rests)) {
      for (Result result : some) {
        decisions.add(requireNonNull(result.alertDecision()));
      }
    }
    for (Answer.Group group : gone) {
      decisions.add(requireNonNull(group.result().alertDecision()));
    }
    return answer(
        whole.withAlert(AlertDecision.ofGroups(decisions)),
        groups,
        new UnlistedAlerts(gone, others));
  }

  /**
   * Groups of series share their members, so members are counted by each part's {@link
   * Evaluation#rest}, and not by the groups.
   */
  private Result sumUp(List<Part> parts, List<Result> listed, List<Result> rests) {
    Coverage coverage = coverageOf(parts);
    Result unlisted = Result.ofGroups(rests, coverage);
    if (!listed.isEmpty()) {
      List<Result> counted = new ArrayList<>(listed);
      for (Result rest : rests) {
        if (rest.status() != Status.BOUNDED) {
          counted.add(rest);
        }
      }
      Result whole = Result.ofGroups(counted, coverage);
      // An alert still knows which groups have gone, when none of those that it lists has a value.
      return whole.status() == Status.UNAVAILABLE
              && standing.query().alert() != null
              && hasData(parts)
          ? Result.ofGroups(Stream.concat(listed.stream(), rests.stream()).toList(), coverage)
          : whole;
    } else if (unlisted.reason() == Reason.CATALOG_UNCONFIRMED
        || (standing.query().alert() != null && hasData(parts))) {
      return unlisted;
    } else if (coverage.isComplete() && !expression.lookups().isEmpty()) {
      Reason doubt = unlisted.actOn() == null ? unlisted.reason() : null;
      return Result.unavailable(doubt == null ? Reason.NO_SERIES : doubt, coverage);
    } else if (coverage.members() == coverage.missing().count()) {
      return Result.unavailable(
          coverage.members() == 0 ? Reason.NO_MEMBERS : coverage.missing().reason(), coverage);
    }
    Reason ofUnlisted = coverage.isComplete() ? unlisted.reason() : null;
    return Result.unavailable(
        ofUnlisted == null ? coverage.missing().whyNoSeries() : ofUnlisted, coverage);
  }

  private static Coverage coverageOf(List<Part> parts) {
    List<Coverage> all = new ArrayList<>(parts.size());
    for (Part part : parts) {
      all.add(part.evaluation().coverage());
    }
    return Coverage.ofGroups(all);
  }

  private boolean hasAllLabels(Part part) {
    return part.labels().size() == expression.by().size();
  }

  private SortedMap<String, String> labelsOf(Part part, Value value) {
    if (expression.labelsOfSeries().isEmpty() && hasAllLabels(part)) {
      return part.labels();
    }
    SortedMap<String, String> labels = groupOf(value.labels(), expression);
    labels.putAll(part.labels());
    return LabelMap.of(labels);
  }

  /** Returns the labels of a series' group in an answer, besides those that its members share. */
  public static SortedMap<String, String> groupOf(Labels series, Expression expression) {
    SortedMap<String, String> labels = series.toMap();
    expression.labelsOfSeries().forEach(name -> labels.putIfAbsent(name, ""));
    expression.by().forEach(name -> labels.putIfAbsent(name, ""));
    labels.remove(PackedLabels.NAME);
    return labels;
  }

  private Answer answer(Result whole, List<Answer.Group> groups, UnlistedAlerts unlisted) {
    return new Answer(
        standing.id(), standing.revision(), instantUs, expiresUs, whole, groups, unlisted);
  }
}
