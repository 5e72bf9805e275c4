package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.LostSeries.Held;
import io.leeway.model.formula.Labels;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.time.AnswerTimes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Applies a query's tolerance to the servers that hold its series, in one group of members. Every
 * selected server is a member of a term of series, so a few of the members can be all of the
 * holders.
 */
final class Holders {

  /**
   * What lacks more holders than the query tolerates.
   *
   * @param isWarmingUp whether the query as a whole lacks only servers whose windows are filling
   * @param groups the groups of series that lack too many, although their terms may not
   */
  record Lack(boolean isOfAll, boolean isWarmingUp, Set<Labels> groups) {
    static final Lack NONE = new Lack(false, false, Set.of());
  }

  /**
   * What is known of one term's holders at an instant.
   *
   * @param unheard the members that have been missing from every result since {@code firstUs}
   * @param wasHeld whether any of those results had series
   */
  private record Seen(
      long firstUs,
      long instantUs,
      MissingMembers missing,
      Held held,
      LostSeries lost,
      Servers unheard,
      boolean wasHeld) {
    static Seen first(TermResult result, Held held) {
      MissingMembers missing = result.missingMembers();
      return new Seen(
          result.instantUs(),
          result.instantUs(),
          missing,
          held,
          LostSeries.NONE,
          Servers.of(missing, any -> true),
          held.cells() > 0);
    }

    /** Whether one of the servers that went missing with the only holder is no longer missing. */
    boolean mayRegainOnlyHolderBy(Seen next) {
      return held.cells() == 0
          && lost.cells() == 1
          && !lost.suspects().without(next.lost.suspects()).isEmpty();
    }

    Seen withNothingLost() {
      return new Seen(firstUs, instantUs, missing, held, LostSeries.NONE, unheard, wasHeld);
    }

    Seen then(TermResult result, Held now) {
      MissingMembers latest = result.missingMembers();
      boolean hasBeenHeld = wasHeld || now.cells() > 0;
      if (latest.areListedAs(missing)) {
        return new Seen(firstUs, result.instantUs(), latest, now, lost, unheard, hasBeenHeld);
      }
      Servers servers = Servers.of(latest, any -> true);
      return new Seen(
          firstUs,
          result.instantUs(),
          latest,
          now,
          lost.after(Servers.of(missing, any -> true), held, servers, now),
          unheard.within(servers),
          hasBeenHeld);
    }
  }

  private final Map<Integer, Seen> byTerm = new HashMap<>(0);

  /**
   * Takes the results of the query's terms. It remembers only the latest that await nobody.
   *
   * @param isPaged whether the group of members has a page
   */
  Lack observe(Query query, List<TermResult> results, BooleanSupplier isPaged) {
    if (query.tolerance().isNone()
        || query.expression().isOfGauges()
        || (query.alert() != null && query.alert().countsSilence())) {
      // A server that has none of a gauge is no member, and "or silent" looks up each silent one.
      return Lack.NONE;
    }
    Map<Integer, Seen> present = new HashMap<>();
    boolean lacksAny = false;
    for (int index = 0; index < results.size(); index++) {
      TermResult result = results.get(index);
      if (countsHolders(query, index) && !result.isBlank()) {
        present.put(index, follow(query.expression(), index, result, isPaged));
        lacksAny |= result.missing() > 0;
      }
    }
    return lacksAny ? lackOf(query, present) : Lack.NONE;
  }

  private Seen follow(
      Expression expression, int index, TermResult result, BooleanSupplier isPaged) {
    Held held = heldIn(expression, index, result);
    Seen last = byTerm.get(index);
    Seen next = last == null ? Seen.first(result, held) : last.then(result, held);
    if (last != null
        && last.mayRegainOnlyHolderBy(next)
        && !expression.testsAbsenceOf(index)
        && !expression.formula().mayHaveResult(other -> other != index)
        && isPaged.getAsBoolean()) {
      // The page is that holder's. It ends only on the last values of those still missing, which
      // tell what the counts cannot.
      next = next.withNothingLost();
    }
    if (result.isSettled() && (last == null || last.instantUs() <= result.instantUs())) {
      byTerm.put(index, next);
    }
    return next;
  }

  private static Lack lackOf(Query query, Map<Integer, Seen> terms) {
    boolean hasSeries = terms.values().stream().anyMatch(seen -> seen.held().cells() > 0);
    boolean isOfAll = false;
    boolean isWarmingUp = true;
    Set<Labels> groups = new HashSet<>();
    for (Map.Entry<Integer, Seen> term : terms.entrySet()) {
      Seen seen = term.getValue();
      Servers needed =
          seen.lost().isWithin(query.tolerance(), seen.held())
              ? mayHoldAll(seen, query.expression(), term.getKey(), hasSeries)
              : seen.lost().suspects();
      if (!needed.isEmpty()) {
        isOfAll = true;
        isWarmingUp &=
            needed.without(Servers.of(seen.missing(), Reason.WARMING_UP::equals)).isEmpty();
      }
      for (Key key : seen.lost().byKey().keySet()) {
        if (!seen.lost().isWithin(query.tolerance(), seen.held(), key)) {
          groups.add(query.expression().terms().get(term.getKey()).labelsOf(key.values()));
        }
      }
    }
    return new Lack(isOfAll, isOfAll && isWarmingUp, groups);
  }

  /** Returns the unheard members without which a term cannot be said to have no series. */
  private static Servers mayHoldAll(
      Seen seen, Expression expression, int index, boolean hasSeries) {
    if (seen.held().cells() > 0 || seen.unheard().isEmpty()) {
      return Servers.NONE;
    }
    boolean isSought = expression.testsAbsenceOf(index);
    if (isSought && seen.instantUs() < seen.firstUs() + AnswerTimes.FIRST_REPORTS_US) {
      return seen.unheard();
    }
    // A failed exporter may have any series, so it is suspected only until a real holder is seen.
    Predicate<Reason> isSuspect =
        reason -> reason.isOfLivingMember() && !(seen.wasHeld() && reason == Reason.VALUE_UNKNOWN);
    return isSought || !hasSeries
        ? seen.unheard().within(Servers.of(seen.missing(), isSuspect))
        : Servers.NONE;
  }

  /** An alert's listing has only the servers at fault, and another term counts those it judges. */
  private static boolean countsHolders(Query query, int index) {
    Need need = query.expression().uses().get(index).need();
    return (need == Need.REQUIRED || need == Need.OPTIONAL)
        && !(query.alert() != null
            && query.expression().terms().get(index).reduction() instanceof TopK);
  }

  private static Held heldIn(Expression expression, int index, TermResult result) {
    Term term = expression.terms().get(index);
    KeyedSummary values = result.summary().values();
    int servers = 0;
    int cells = 0;
    for (int cell = 0; cell < values.size(); cell++) {
      servers = Math.max(servers, values.possibly(cell));
      cells += values.possibly(cell);
    }
    if (term.reduction() instanceof Quantile && servers > 0) {
      // The cells are bins, whose values count the series.
      double series =
          IntStream.range(0, values.size()).mapToDouble(bin -> values.range(bin).middle()).sum();
      return new Held(1, Math.max(1, (int) Math.rint(series)), KeyedSummary.EMPTY);
    } else if (term.isOfHistogram() && servers > 0) {
      return new Held(servers, servers, KeyedSummary.EMPTY);
    } else if (values.hasRest()
        || (servers > 0 && expression.isRanking() && !(term.reduction() instanceof TopK))) {
      // A list that is cut or rounded shows only that there are holders.
      return new Held(1, 1, KeyedSummary.EMPTY);
    }
    boolean hasGroups =
        !term.keys().isEmpty()
            && term.namesKeysApart()
            && term.keys().equals(expression.formula().labels());
    return new Held(servers, cells, hasGroups ? values : KeyedSummary.EMPTY);
  }
}
