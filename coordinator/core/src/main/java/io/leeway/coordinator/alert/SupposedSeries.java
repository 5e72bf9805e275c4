package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.alert.UnlistedSeries.Offender;
import io.leeway.coordinator.alert.UnseenBeat.Heard;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Join;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.MathFunction;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.ListedSeries;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges the series that a server's reports have no room for, where the condition also needs an
 * aggregate or the time. The other terms of the last beats are kept, and the formula is evaluated
 * again with each part of the server's list. A wait is judged at every beat since the series was
 * last read, by an interval that holds all its values meanwhile.
 */
final class SupposedSeries {
  private static final int BEATS_KEPT = 64;

  /**
   * What one part of a list shows.
   *
   * @param groups those of which the condition may hold
   * @param lacked the servers that the other terms lacked, which may be why the rest fail
   */
  record Judged(List<Offender> offenders, Set<Labels> groups, Set<String> lacked) {}

  private record Beat(Replayer replayer, List<Heard> heard, Set<String> lacked) {}

  private record Supposed(Silence.Outcome outcome, Map<Labels, Range> values) {}

  /** A group's condition has held at every beat between these. */
  private record Run(long fromUs, long untilUs) {}

  private final Query query;
  private final List<Integer> lists;
  private final int term;
  private final NavigableMap<Long, Beat> beats = new TreeMap<>();
  private final Map<Labels, Run> runs = new HashMap<>(0);

  private SupposedSeries(Query query, List<Integer> lists) {
    this.query = query;
    this.lists = lists;
    this.term = lists.get(0);
  }

  /** Returns null unless each group is one series of one term, whose verdict needs no other's. */
  static @Nullable SupposedSeries of(Query query) {
    List<Integer> lists = listsOf(query);
    return lists.isEmpty() ? null : new SupposedSeries(query, lists);
  }

  /** Returns each number under which the formula reads that term, or none. */
  static List<Integer> listsOf(Query query) {
    Expression expression = query.expression();
    if (expression.isGrouped()
        || !judgesEachApart(expression.formula())
        || expression.replacedLabels().contains(Schema.INSTANCE)) {
      return List.of();
    }
    List<Integer> lists =
        expression
            .formula()
            .parts()
            .filter(Formula.Unpack.class::isInstance)
            .map(list -> ((Formula.Leaf) list.operands().get(0)).term())
            .toList();
    return lists.stream().map(expression.terms()::get).distinct().count() == 1 ? lists : List.of();
  }

  private static boolean judgesEachApart(Formula part) {
    if (part instanceof Formula.Unpack unpack) {
      return unpack.operand() instanceof Formula.Leaf;
    }
    List<Formula> ofSeries = part.operands().stream().filter(SupposedSeries::hasSeries).toList();
    boolean keepsApart =
        ofSeries.size() == 1
            ? keepsSeriesApart(part, ofSeries.get(0))
            : ofSeries.size() == 2 && part instanceof SetOperation && keepsLabels(part);
    return keepsApart && ofSeries.stream().allMatch(SupposedSeries::judgesEachApart);
  }

  Term term() {
    return query.expression().terms().get(term);
  }

  /** Takes what an instant was evaluated from. It keeps nothing while no server overflows. */
  void onEvidence(Silence evidence, long instantUs, Timetable timetable) {
    if (evidence.missing().get(term).living().stream().noneMatch(part -> part.overflow())) {
      beats.clear();
      runs.clear();
      return;
    }
    Replayer replayer = timetable.isBeat(instantUs) ? Replayer.of(evidence) : null;
    if (replayer == null) {
      return;
    }
    long oldestUs = instantUs - BEATS_KEPT * timetable.beatUs();
    beats.headMap(oldestUs).clear();
    if (!beats.containsKey(instantUs)) {
      runs.values().removeIf(run -> run.untilUs() < oldestUs);
    }
    List<Heard> heard = new ArrayList<>();
    Set<String> lacked = new HashSet<>();
    for (TermResult result : evidence.terms()) {
      if (lists.contains(heard.size())) {
        heard.add(Heard.nothingOf(replayer.terms().get(term).members()));
      } else if (query.tolerance().allows(result.missing(), result.members())) {
        heard.add(Heard.of(result));
        lacked.addAll(result.missingMembers().sources());
      } else {
        return;
      }
    }
    beats.put(instantUs, new Beat(replayer, heard, lacked));
  }

  /** Returns null if the part's beat cannot be judged. */
  @Nullable Judged judge(Member server, ListedSeries part, Timetable timetable) {
    Supposed supposed = supposedAt(part.beatUs(), server, part);
    Silence.Outcome outcome = supposed.outcome();
    if (outcome.ofOthers() != Truth.FALSE) {
      return null;
    }
    Map<Labels, Truth> ofServer = new HashMap<>(outcome.byGroup());
    ofServer.keySet().removeIf(series -> !series.get(Schema.INSTANCE).equals(server.id()));
    Set<Labels> groups = new HashSet<>();
    Map<Labels, Long> heldFromUs = new HashMap<>();
    ofServer.forEach(
        (series, holds) -> {
          groups.add(Labels.of(AnswerAssembler.groupOf(series, query.expression())));
          if (holds == Truth.TRUE) {
            heldFromUs.put(series, part.beatUs());
          }
        });
    if (requireNonNull(query.alert()).forUs() > 0) {
      joinRuns(heldFromUs, server, part, timetable.beatUs());
    }
    List<Offender> offenders = new ArrayList<>();
    heldFromUs.forEach(
        (series, fromUs) -> {
          SortedMap<String, String> group = AnswerAssembler.groupOf(series, query.expression());
          Range value = supposed.values().getOrDefault(series, Range.ALL);
          offenders.add(new Offender(group, series, value, part.beatUs(), fromUs));
        });
    return new Judged(offenders, groups, requireNonNull(beats.get(part.beatUs())).lacked());
  }

  /** Goes back beat by beat from each group that holds, until it fails or meets its earlier run. */
  private void joinRuns(
      Map<Labels, Long> heldFromUs, Member server, ListedSeries part, long stepUs) {
    Set<Labels> open = new HashSet<>(heldFromUs.keySet());
    open.retainAll(runs.keySet());
    for (long atUs = part.beatUs() - stepUs; !open.isEmpty(); atUs -= stepUs) {
      Silence.Outcome then = supposedAt(atUs, server, part).outcome();
      for (Labels series : List.copyOf(open)) {
        Run earlier = requireNonNull(runs.get(series));
        boolean meets = atUs <= earlier.untilUs();
        if (meets || then.of(series) == Truth.TRUE) {
          heldFromUs.put(series, meets ? Math.min(earlier.fromUs(), part.beatUs()) : atUs);
        }
        if (meets || then.of(series) != Truth.TRUE) {
          open.remove(series);
        }
      }
    }
    heldFromUs.forEach((series, fromUs) -> runs.put(series, new Run(fromUs, part.beatUs())));
  }

  private Supposed supposedAt(long atUs, Member server, ListedSeries part) {
    Beat beat = beats.get(atUs);
    List<KeyedValue> values =
        part.series().stream().map(one -> valueAt(atUs, one, part.beatUs())).toList();
    Witnesses.Given given =
        beat == null ? null : beat.replayer().terms().get(term).read(server, List.of(values));
    if (beat == null || given == null) {
      return new Supposed(Silence.Outcome.UNKNOWN, Map.of());
    }
    List<Map<String, Witnesses.Given>> byTerm =
        new ArrayList<>(Collections.nCopies(beat.heard().size(), Map.of()));
    lists.forEach(list -> byTerm.set(list, Map.of(server.id(), given)));
    Evaluation again =
        Silence.supposing(query, beat.replayer().resultsAt(atUs, beat.heard(), byTerm));
    Map<Labels, Range> results = new HashMap<>();
    again
        .values()
        .forEach(
            one -> results.put(one.labels(), requireNonNullElse(one.result().range(), Range.ALL)));
    return new Supposed(Silence.outcomeOf(again), results);
  }

  private static KeyedValue valueAt(long atUs, ListedSeries.Series series, long readAtUs) {
    ListedSeries.Recent recent = series.recent();
    Range value =
        atUs == readAtUs
            ? series.value()
            : recent != null && recent.fromUs() <= atUs ? recent.values() : Range.ALL;
    int surely = series.heldFromUs() <= atUs ? 1 : 0;
    return new KeyedValue(series.key(), value.lo(), value.hi(), surely, 1);
  }

  private static boolean hasSeries(Formula formula) {
    return formula.parts().anyMatch(Formula.Unpack.class::isInstance);
  }

  /** Returns whether each series keeps all its labels, so that it can match only itself. */
  private static boolean keepsLabels(Formula formula) {
    List<Formula> ofSeries = formula.operands().stream().filter(SupposedSeries::hasSeries).toList();
    boolean keeps =
        formula instanceof Join join
            ? join.matching().cardinality() == Matching.Cardinality.GROUP_LEFT
                && join.matching().copied().isEmpty()
                && !hasSeries(join.right())
            : formula instanceof SetOperation set
                ? ofSeries.size() == 1 || set.matched().equals(LabelChoice.ALL)
                : !(formula instanceof Formula.Relabel);
    return keeps && ofSeries.stream().allMatch(SupposedSeries::keepsLabels);
  }

  private static boolean keepsSeriesApart(Formula formula, Formula series) {
    return formula instanceof SetOperation set
        ? set.operator() != Operator.OR && set.left().equals(series)
        : formula instanceof Arithmetic
            || formula instanceof Join
            || formula instanceof MathFunction
            || formula instanceof Formula.Relabel;
  }
}
