package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Assumption.OfExpression;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.SeriesResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.reduction.PartialAggregate.Keyed;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Completes the merged summary of a term over a server expression with the members it lacks. */
final class SeriesResults {
  private SeriesResults() {}

  /**
   * Every member that the summary does not count is taken to be missing, whether listed or not.
   *
   * @param absences those that are known to be missing
   * @param ofMissing where the missing are taken to be in the declared metric with an index
   */
  static SeriesResult of(
      ResolvedTerm term,
      Roster roster,
      TermSummary summary,
      List<Absence> absences,
      IntFunction<Range> ofMissing) {
    int members = term.resolveMembers(roster).members();
    int missing = members - summary.reporting();
    KeyedSummary reported =
        summary.partial() instanceof Keyed keyed ? keyed.summary() : KeyedSummary.EMPTY;
    Range assumed = missing == 0 ? Range.ALL : term.series().assumedRange(roster, ofMissing);
    List<Part> parts = new ArrayList<>();
    int listed = 0;
    int givenUp = 0;
    for (Absence absence : absences) {
      parts.add(
          new Part(
              roster.zones().get(absence.zone()),
              absence.sources(),
              absence.reason(),
              new OfExpression(term.series().text(), assumed)));
      listed += absence.sources().size();
      givenUp += absence.awaited() ? 0 : absence.sources().size();
    }
    if (listed > missing) {
      throw new IllegalStateException("more members were counted than " + term.term() + " has");
    }
    KeyedSummary overReported = withMissing(term, reported, 0, assumed);
    return new SeriesResult(
        members,
        new MissingMembers(missing, parts),
        givenUp == missing,
        missing == 0 ? overReported : withMissing(term, reported, missing, assumed),
        overReported);
  }

  private static KeyedSummary withMissing(
      ResolvedTerm term, KeyedSummary reported, int missing, Range assumed) {
    boolean hasOneKey =
        term.term().expression() instanceof Aggregation root && root.by().equals(LabelChoice.NONE);
    if (term.reduction() instanceof Quantile quantile) {
      Distribution distribution = new Distribution(reported);
      if (missing > 0 && hasOneKey) {
        distribution.addPossible(assumed, missing);
      } else if (missing > 0) {
        distribution.addUnknown(assumed);
      }
      return new KeyedSummary(
          Stream.ofNullable(distribution.quantile(quantile.q())).toList(), null);
    }
    Combination combination = term.series().question().combination();
    KeyedValue any = KeyedValue.perhaps(Key.NONE, assumed.lo(), assumed.hi());
    KeyedSummary one =
        hasOneKey && !combination.keepsServersApart()
            ? new KeyedSummary(List.of(any), null)
            : new KeyedSummary(List.of(), any);
    return withPossibleKeys(
        missing == 0 ? reported : reported.with(times(one, missing, combination), combination));
  }

  /** The summary of so many servers that are all like one. */
  private static KeyedSummary times(KeyedSummary one, int servers, Combination combination) {
    if (servers == 1) {
      return one;
    }
    KeyedSummary half = times(one, servers / 2, combination);
    KeyedSummary even = half.with(half, combination);
    return servers % 2 == 0 ? even : even.with(one, combination);
  }

  /** Leaves out the keys that no member has. */
  private static KeyedSummary withPossibleKeys(KeyedSummary summary) {
    List<KeyedValue> possible = new ArrayList<>(summary.listed().size());
    for (KeyedValue value : summary.listed()) {
      if (value.possibly() > 0) {
        possible.add(value);
      }
    }
    return new KeyedSummary(possible, summary.unlisted());
  }
}
