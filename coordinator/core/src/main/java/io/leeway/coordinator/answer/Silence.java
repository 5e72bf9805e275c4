package io.leeway.coordinator.answer;

import io.leeway.link.evidence.Recalled;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.Zone;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an alert again for one group of members, with each missing one as it was last heard.
 */
public final class Silence {
  /** Gives the values with which servers were last heard. */
  public interface Memory {
    /** Returns no values for a server that is to be left out, and null if they are not known. */
    Recalled.@Nullable LastValue valueOf(String server, Function<Zone, Question> question);
  }

  /** The first evaluation was within its query's limit, and this one has few more keys. */
  private static final long MOST_STEPS = 10_000_000;

  private final Query query;
  private final List<TermResult> terms;
  private final List<Function<Zone, Question>> questions;

  private final Map<Term, Pick> picks;

  /**
   * Takes each term's result, and what a zone's relay is asked for that term.
   *
   * @param picks those of the terms for which the relay is asked a shared question
   */
  public Silence(
      Query query,
      List<TermResult> terms,
      List<Function<Zone, Question>> questions,
      Map<Term, Pick> picks) {
    this.picks = picks;
    this.questions = questions;
    this.query = query;
    this.terms = terms;
  }

  /** Returns those of some missing members that have let their leases run out, by id. */
  public static SortedMap<String, Zone> silentAmong(MissingMembers missing) {
    SortedMap<String, Zone> silent = new TreeMap<>();
    for (MissingMembers.Part part : missing.parts()) {
      boolean hasLapsed = part.reason() == Reason.SOURCE_SILENT && !part.awaited();
      for (int member = 0; hasLapsed && member < part.sources().size(); member++) {
        silent.put(part.id(member), part.zone());
      }
    }
    return silent;
  }

  /**
   * Returns a test of whether the condition then certainly fails, by the labels of a group's
   * series. The memory is asked for every value that is needed, even after one is found to be
   * unknown.
   */
  public Predicate<Labels> failuresWith(Memory memory) {
    List<TermResult> completed = new ArrayList<>();
    for (int index = 0; index < terms.size(); index++) {
      complete(
              query.expression().terms().get(index), terms.get(index), questions.get(index), memory)
          .ifPresent(completed::add);
    }
    if (completed.size() < terms.size()) {
      return series -> false;
    }
    int members = completed.stream().mapToInt(TermResult::members).sum();
    Evaluation again = Evaluation.of(query, completed, members, true, new WorkMeter(MOST_STEPS));
    Map<Labels, Boolean> fails = new TreeMap<>();
    again.values().forEach(value -> fails.put(value.labels(), fails(value)));
    return series -> fails.getOrDefault(series, fails(again.rest()));
  }

  private static boolean fails(@Nullable Value value) {
    return value != null && value.condition() != null && value.condition().overAll() == Truth.FALSE;
  }

  private Optional<TermResult> complete(
      Term term, TermResult heard, Function<Zone, Question> question, Memory memory) {
    if (heard.missing() == 0) {
      return Optional.of(heard);
    }
    Combination combination = term.reduction().combination();
    ServerExpression asked = term.reduction().contributionOf(term.expression());

    Combiner silent = new Combiner(combination);
    boolean areKnown = heard.missingMembers().areAllListed() && !heard.isBlank();
    int servers = 0;
    double count = heard.counts().overReported().lo();
    for (String server : new TreeSet<>(heard.missingMembers().sources())) {
      Recalled.LastValue last = memory.valueOf(server, question);
      areKnown &= last != null;
      List<KeyedValue> values = last == null ? List.of() : valuesOf(term, last.values());
      if (last != null && !values.isEmpty()) {
        silent.addServer(server, values);
        servers++;
        count += last.count();
      }
    }
    if (!areKnown) {
      return Optional.empty();
    }
    Combiner all = new Combiner(combination);
    all.add(heard.summary().values());
    all.add(
        term.reduction() instanceof HistogramSum histogram && asked instanceof Aggregation sum
            ? HistogramCells.of(silent.uncut(), sum, histogram.q(), Range.ALL, servers)
            : silent.uncut());
    KeyedSummary values = finish(term, all.uncut());
    Range counted = Range.exactly(count);
    return Optional.of(
        new TermResult(
            heard.instantUs(),
            heard.summary().reporting(),
            heard.summary(),
            MissingMembers.NONE,
            true,
            values,
            values,
            new TermResult.Counts(counted, counted)));
  }

  private List<KeyedValue> valuesOf(Term term, List<KeyedValue> heard) {
    Pick pick = picks.get(term);
    return pick == null
        ? heard
        : heard.stream()
            .filter(value -> value.key().equals(pick.key()))
            .map(value -> value.withKey(Key.NONE))
            .toList();
  }

  private static KeyedSummary finish(Term term, KeyedSummary combined) {
    if (term.reduction() instanceof Quantile quantile) {
      KeyedValue value = new Distribution(combined).quantile(quantile.q());
      return value == null ? KeyedSummary.EMPTY : KeyedSummary.of(value);
    }
    return new KeyedSummary(
        combined.listed().stream().filter(value -> value.possibly() > 0).toList(),
        combined.unlisted());
  }
}
