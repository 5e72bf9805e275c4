package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.LostSeries.Held;
import io.leeway.coordinator.evidence.LostSeries.Turnover;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.Lineage;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a query's tolerance to the servers that hold its series, in one group of members. Every
 * selected server is a member of a term of series, so a few of the members can be all of the
 * holders. A missing member holds what its relay has {@linkplain RecordedSeries recorded}. The
 * {@linkplain LostSeries counts} say whom to ask about, and stand in where there is no record.
 */
final class Holders {

  /**
   * What lacks more holders than the query tolerates.
   *
   * @param terms the indexes of the terms that lack too many
   * @param isWarmingUp whether the query as a whole lacks only servers whose windows are filling
   * @param groups the groups of series that lack too many, although their terms may not, and
   *     whether each may go unlisted
   * @param alternatives what else the terms may be, for their {@link DepletedGroups}
   */
  record Lack(
      Set<Integer> terms,
      boolean isWarmingUp,
      Map<Lineage, Boolean> groups,
      List<List<TermResult>> alternatives) {
    static final Lack NONE = new Lack(Set.of(), false, Map.of(), List.of());

    boolean isOfAll() {
      return !terms.isEmpty();
    }

    /** Returns whether the other terms keep their tolerance, for what they decide alone. */
    boolean sparesOtherTerms(Expression expression, List<TermResult> results) {
      return isOfAll()
          && terms.size() < results.size()
          && terms.stream()
              .allMatch(
                  term ->
                      results.get(term).isBlank()
                          || expression.parts().stream()
                              .anyMatch(
                                  part -> part instanceof SetOperation or && or.fallsBackOn(term)));
    }

    /** Returns some results, in which the terms that lack too many allow for their missing. */
    List<TermResult> widening(List<TermResult> results) {
      List<TermResult> widened = new ArrayList<>(results);
      terms.forEach(
          term -> widened.set(term, results.get(term).withReported(results.get(term).overAll())));
      return widened;
    }
  }

  /**
   * Where to learn more of the missing members than a result says.
   *
   * @param resting the servers in maintenance
   * @param fleet all the servers of the roster
   */
  record Sources(
      String query,
      Supplier<Silence> silence,
      PastValues relays,
      Servers resting,
      Supplier<Servers> fleet) {}

  /**
   * What the counts have shown of one term's holders by an instant.
   *
   * @param isCeiling whether the count is only the most that there may be
   * @param counted the loss that falls of the count have shown
   * @param unmeasured those that went missing as a ceiling gave way to a true count. Each may be a
   *     holder, but there is no loss to hand on when it returns
   * @param emptied the last values of the groups that have gone with their holders
   * @param fleet all the servers of the roster
   * @param unheard the members that have been missing from every result since {@code firstUs}
   * @param rested those that may have taken series into maintenance, and have not reported since
   * @param wasHeld whether any of those results had series
   */
  private record Seen(
      long firstUs,
      long instantUs,
      int members,
      MissingMembers missing,
      Servers missingServers,
      Held held,
      boolean isCeiling,
      LostSeries counted,
      Servers unmeasured,
      Map<Key, KeyedValue> emptied,
      Servers fleet,
      Servers unheard,
      Servers resting,
      Servers rested,
      boolean wasHeld) {
    static Seen first(TermResult result, Held held, Sources sources, LostSeries lost) {
      Servers missing = Servers.of(result.missingMembers(), any -> true);
      return new Seen(
          result.instantUs(),
          result.instantUs(),
          result.members(),
          result.missingMembers(),
          missing,
          held,
          hasOnlyACeiling(result),
          lost.suspects().without(missing).isEmpty() ? lost : LostSeries.NONE,
          Servers.NONE,
          Map.of(),
          sources.fleet().get(),
          missing,
          sources.resting(),
          sources.resting(),
          held.cells() > 0);
    }

    /** Takes the servers that records have cleared, which then have no loss to hand on. */
    Seen then(TermResult result, Held now, boolean hasOneCell, Servers cleared, Sources sources) {
      Servers restingNow = sources.resting();
      MissingMembers latest = result.missingMembers();
      boolean areSame = latest.areListedAs(missing);
      Servers servers = areSame ? missingServers : Servers.of(latest, any -> true);
      LostSeries lost = counted.clearing(cleared);
      lost = hasOneCell ? lost.ofOneCellEach() : lost;
      Servers unmeasuredNow = unmeasured.within(servers);
      if (!areSame) {
        Supplier<Turnover> turnover = () -> turnoverTo(result);
        LostSeries byCount = lost.after(missingServers, held, servers, now, turnover);
        if (hasOneCell && wasCeilingTooHigh(result, now, servers)) {
          lost = lost.after(missingServers, now, servers, now, turnover);
          unmeasuredNow = unmeasuredNow.with(byCount.suspects());
        } else {
          lost = byCount;
        }
      }
      return new Seen(
          firstUs,
          result.instantUs(),
          result.members(),
          latest,
          servers,
          now,
          hasOnlyACeiling(result),
          hasOneCell ? lost.ofOneCellEach() : lost,
          unmeasuredNow,
          lastValuesOf(lost.emptiedIn(now)),
          sources.fleet().get(),
          areSame ? unheard : unheard.within(servers),
          restingNow,
          areSame && restingNow.equals(resting) ? rested : restedBy(now, servers, restingNow),
          wasHeld || now.cells() > 0);
    }

    LostSeries lost() {
      return unmeasured.isEmpty()
          ? counted
          : counted.plus(LostSeries.atWorst(unmeasured.without(counted.suspects()), held));
    }

    /** Returns the missing members whose series no fall of a count can have shown. */
    Servers uncounted() {
      return unheard.with(rested.within(missingServers)).without(lost().suspects());
    }

    /** Returns what is seen if nothing is known of the missing members but their records. */
    Seen withoutPast(Held now) {
      return new Seen(
          firstUs,
          instantUs,
          members,
          missing,
          missingServers,
          now,
          false,
          LostSeries.NONE,
          Servers.NONE,
          Map.of(),
          fleet,
          missingServers,
          resting,
          rested,
          wasHeld);
    }

    private Map<Key, KeyedValue> lastValuesOf(List<Key> keys) {
      Map<Key, KeyedValue> values = keys.isEmpty() ? Map.of() : new HashMap<>();
      for (Key key : keys) {
        KeyedValue last = held.holdersOf(key) > 0 ? held.groups().get(key) : emptied.get(key);
        if (last != null) {
          values.put(key, last);
        }
      }
      return values;
    }

    /** A shared term gives such a count until its relays list the query's key. */
    private static boolean hasOnlyACeiling(TermResult result) {
      KeyedSummary values = result.summary().values();
      return values.size() == 1 && values.surely(0) < values.possibly(0);
    }

    /** Returns whether a ceiling has fallen by more than all who have stopped reporting. */
    private boolean wasCeilingTooHigh(TermResult result, Held now, Servers missingNow) {
      int fall = held.cells() - now.cells();
      return isCeiling
          && fall
              > missingNow.without(missingServers).count() + Math.max(0, turnoverTo(result).left());
    }

    /** A run that enrols was a member before, as one that no roster had. */
    private Turnover turnoverTo(TermResult result) {
      MissingMembers latest = result.missingMembers();
      Servers newcomers = fleet.joinedBy(latest, () -> counted.suspects().idsIn(missing));
      Servers added = fleet.joinedBy(latest, () -> missingServers.idsIn(missing));
      return new Turnover(newcomers, members + added.count() - result.members());
    }

    private Servers restedBy(Held now, Servers missingNow, Servers restingNow) {
      Servers left = restingNow.without(resting);
      return rested
          .within(restingNow.with(missingNow))
          .with(now.cells() < held.cells() ? left : left.within(unheard.with(lost().suspects())));
    }
  }

  /** What is lost of a term, by its counts and by the relays' records together. */
  private record Loss(Seen seen, LostSeries lost) {}

  /** For following one term's keys through its renamings, which is not charged to the query. */
  private static final long MOST_STEPS_TO_RENAME = 1_000_000;

  private final Map<Integer, Seen> byTerm = new HashMap<>(0);
  private final Map<Integer, RecordedSeries> recordsByTerm = new HashMap<>(0);

  private final @Nullable Holders withoutLoans;

  /** Takes those of the same group before it shared series with others, whose losses it keeps. */
  Holders(@Nullable Holders withoutLoans) {
    this.withoutLoans = withoutLoans;
  }

  /** Takes the results of the query's terms. It remembers only the latest that await nobody. */
  Lack observe(Query query, List<TermResult> results, Sources sources) {
    if (query.tolerance().isNone() || (query.alert() != null && query.alert().countsSilence())) {
      // An "or silent" looks up each silent server.
      return Lack.NONE;
    }
    Map<Integer, Loss> present = new HashMap<>();
    boolean lacksAny = false;
    for (int index = 0; index < results.size(); index++) {
      TermResult result = results.get(index);
      lacksAny |= wouldPassForEmpty(query, index, result);
      // A server that has none of a gauge is no member.
      if (!query.expression().isOfGauges() && countsHolders(query, index) && !result.isBlank()) {
        Seen seen = follow(query.expression(), index, result, sources);
        present.put(index, lossOf(query, index, result, seen, sources));
        lacksAny |= result.missing() > 0;
      }
    }
    return lacksAny ? lackOf(query, present, results) : Lack.NONE;
  }

  private Seen follow(Expression expression, int index, TermResult result, Sources sources) {
    Held held = heldIn(expression, index, result);
    Seen last = byTerm.get(index);
    RecordedSeries records = recordsByTerm.get(index);
    Servers cleared = records == null ? Servers.NONE : records.withNone();
    Seen next =
        last == null
            ? Seen.first(result, held, sources, lostBefore(index))
            : last.then(result, held, hasOneCell(expression.terms().get(index)), cleared, sources);
    if (result.isSettled() && (last == null || last.instantUs() <= result.instantUs())) {
      byTerm.put(index, next);
      if (records != null) {
        records.keepOnly(next.missingServers());
      }
    }
    return next;
  }

  private static boolean hasOneCell(Term term) {
    return term.keys().isEmpty()
        && !term.isOfHistogram()
        && !(term.reduction() instanceof Quantile || term.reduction() instanceof TopK);
  }

  private LostSeries lostBefore(int index) {
    Seen earlier = withoutLoans == null ? null : withoutLoans.byTerm.get(index);
    return earlier == null ? LostSeries.NONE : earlier.lost();
  }

  /**
   * A ranking's list is whole at some beats and cut at others, so a fall of its counts is no loss.
   */
  private Loss lossOf(Query query, int index, TermResult result, Seen seen, Sources sources) {
    LostSeries lost = lostBy(query, index, result, seen, seen::uncounted, sources);
    Held whole =
        result.missing() == 0 ? null : heldInWholeRanking(query.expression(), index, result);
    if (whole == null || !lost.isWithin(query.tolerance(), seen.held())) {
      return new Loss(seen, lost);
    }
    Seen ranked = seen.withoutPast(whole);
    return new Loss(ranked, lostBy(query, index, result, ranked, seen::uncounted, sources));
  }

  /**
   * Relays are asked only about the servers on which it depends whether the tolerance holds.
   *
   * @param feared those that count as holders while their records are awaited
   */
  private LostSeries lostBy(
      Query query,
      int index,
      TermResult result,
      Seen seen,
      Supplier<Servers> feared,
      Sources sources) {
    Tolerance tolerance = query.tolerance();
    if (result.missing() == 0
        || !tolerance.allows(result.missing(), result.members())
        || query.expression().terms().get(index).isOfGauge()) {
      return seen.lost();
    }
    Held held = seen.held();
    Servers uncounted = held.isCounted() ? seen.uncounted() : Servers.NONE;
    DepletedGroups groups = new DepletedGroups(query, index, result, held, seen.lost());
    boolean mayLackWholeGroup =
        (!uncounted.isEmpty() || !seen.lost().emptiedIn(held).isEmpty())
            && (groups.mindsEmptySums() || groups.mindsLoneHolders());
    if (!mayLackWholeGroup
        && seen.lost().plus(LostSeries.atWorst(uncounted, held)).isWhollyWithin(tolerance, held)) {
      return seen.lost();
    }
    RecordedSeries records = recordsByTerm.computeIfAbsent(index, RecordedSeries::new);
    boolean areSmall = held.hasFewKeys() && !query.expression().terms().get(index).isOfHistogram();
    records.fetch(uncounted, seen.lost().suspects(), areSmall, seen.instantUs(), sources);
    return records
        .correct(seen.lost(), seen.missingServers(), held, result.members() - result.missing())
        .plus(
            LostSeries.atWorst(
                records.awaitedAt(seen.instantUs()).within(uncounted).within(feared.get()), held));
  }

  private Lack lackOf(Query query, Map<Integer, Loss> terms, List<TermResult> results) {
    boolean hasSeries = terms.values().stream().anyMatch(term -> term.seen().held().cells() > 0);
    Set<Integer> lacking = new HashSet<>();
    boolean isWarmingUp = true;
    for (int index = 0; index < results.size(); index++) {
      if (wouldPassForEmpty(query, index, results.get(index))) {
        lacking.add(index);
        isWarmingUp &= results.get(index).missingMembers().reason() == Reason.WARMING_UP;
      }
    }
    Map<Lineage, Boolean> groups = new HashMap<>();
    for (Map.Entry<Integer, Loss> term : terms.entrySet()) {
      Seen seen = term.getValue().seen();
      LostSeries lost = term.getValue().lost();
      Servers needed =
          lost.isWithin(query.tolerance(), seen.held())
              ? mayHoldAll(seen, query.expression(), term.getKey(), hasSeries)
              : lost.suspects();
      needed = needed.with(mayHoldAGroup(query, term.getKey(), results.get(term.getKey()), seen));
      if (!needed.isEmpty()) {
        lacking.add(term.getKey());
        isWarmingUp &=
            needed.without(Servers.of(seen.missing(), Reason.WARMING_UP::equals)).isEmpty();
      }
      groupsLacking(query, term.getKey(), term.getValue(), new WorkMeter(MOST_STEPS_TO_RENAME))
          .forEach((group, mayGo) -> groups.merge(group, mayGo, Boolean::logicalAnd));
    }
    return new Lack(
        lacking, !lacking.isEmpty() && isWarmingUp, groups, alternativesTo(results, query, terms));
  }

  /** Returns the servers whose awaited records may show a decisive group that nobody has seen. */
  private Servers mayHoldAGroup(Query query, int index, TermResult result, Seen seen) {
    RecordedSeries records = recordsByTerm.get(index);
    return records == null
            || query.expression().isRanking()
            || !new DepletedGroups(query, index, result, seen.held(), seen.lost())
                .mindsLoneHolders()
        ? Servers.NONE
        : records.awaitedAt(seen.instantUs()).within(seen.uncounted());
  }

  private List<List<TermResult>> alternativesTo(
      List<TermResult> results, Query query, Map<Integer, Loss> terms) {
    List<TermResult> ifStopped = new ArrayList<>(results);
    List<TermResult> ifCutOff = new ArrayList<>(results);
    terms.forEach(
        (index, loss) -> {
          DepletedGroups groups =
              new DepletedGroups(query, index, results.get(index), loss.seen().held(), loss.lost());
          RecordedSeries records = recordsByTerm.get(index);
          ifStopped.set(index, groups.ifStopped());
          ifCutOff.set(
              index,
              groups.ifCutOff(
                  records == null ? List.of() : records.valuesOf(loss.lost().suspects()),
                  loss.seen().emptied()));
        });
    return Stream.of(ifStopped, ifCutOff).filter(other -> !other.equals(results)).toList();
  }

  private static Map<Lineage, Boolean> groupsLacking(
      Query query, int index, Loss loss, WorkMeter meter) {
    Expression expression = query.expression();
    Term term = expression.terms().get(index);
    try {
      return loss.lost()
          .groupsBeyond(
              query.tolerance(),
              loss.seen().held(),
              key -> Lineage.of(expression.formula(), index, term.labelsOf(key.values()), meter));
    } catch (WorkMeter.Overrun tooMuch) {
      // A meter that has overrun is charged no more.
      return groupsLacking(query, index, loss, meter);
    }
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
    // An exporter that failed may lack the selected labels, so it is suspected only until a real
    // holder is seen. One that was never read is on no record as a holder.
    Predicate<MissingMembers.Part> isSuspect =
        part ->
            (part.reason().isOfLivingMember() || isOfLateRelay(part))
                && !part.areUnread()
                && !(seen.wasHeld() && part.reason() == Reason.VALUE_UNKNOWN);
    return isSought || !hasSeries
        ? seen.unheard().within(Servers.ofParts(seen.missing(), isSuspect))
        : Servers.NONE;
  }

  /** Returns whether a term lacks all its members, and a tolerance would take it to be empty. */
  private static boolean wouldPassForEmpty(Query query, int index, TermResult result) {
    return result.isBlank()
        && countsHolders(query, index)
        && query.tolerance().allows(result.missing(), result.members())
        && query.expression().formula().reads(index)
        && query.expression().formula().mayHaveResult(term -> term != index);
  }

  private static boolean isOfLateRelay(MissingMembers.Part part) {
    return part.reason() == Reason.ZONE_SILENT && part.awaited();
  }

  /** An alert's listing has only the servers at fault, and another term counts those it judges. */
  private static boolean countsHolders(Query query, int index) {
    Need need = query.expression().uses().get(index).need();
    return (need == Need.REQUIRED || need == Need.OPTIONAL)
        && !(query.alert() != null
            && query.expression().terms().get(index).reduction() instanceof TopK);
  }

  /** Returns null unless the term is ranked, and has a short list that leaves nothing out. */
  private static @Nullable Held heldInWholeRanking(
      Expression expression, int index, TermResult result) {
    Term term = expression.terms().get(index);
    KeyedSummary values = result.summary().values();
    if (!expression.isRanking()
        || values.hasRest()
        || term.isOfHistogram()
        || term.reduction() instanceof Quantile) {
      return null;
    }
    Held held = heldIn(expression, index, values);
    if (term.reduction() instanceof TopK) {
      long servers =
          values.listed().stream()
              .filter(one -> one.possibly() > 0)
              .map(one -> one.key().values().get(0))
              .distinct()
              .count();
      held = new Held((int) servers, held.cells(), KeyedSummary.EMPTY, true);
    }
    return held.cells() > 0 && held.hasFewKeys() ? held : null;
  }

  private static Held heldIn(Expression expression, int index, TermResult result) {
    Term term = expression.terms().get(index);
    KeyedSummary values = result.summary().values();
    Held listed = heldIn(expression, index, values);
    int servers = listed.servers();
    if (term.reduction() instanceof Quantile && servers > 0) {
      // The cells are bins, whose values count the series.
      double series =
          IntStream.range(0, values.size()).mapToDouble(bin -> values.range(bin).middle()).sum();
      return new Held(1, Math.max(1, (int) Math.rint(series)), KeyedSummary.EMPTY, true);
    } else if (term.isOfHistogram() && servers > 0) {
      KeyedSummary histograms = HistogramCells.holdersOf(values);
      return values.hasRest() || histograms.size() == 0
          ? new Held(servers, servers, KeyedSummary.EMPTY, true)
          : heldIn(expression, index, histograms);
    } else if (values.hasRest()
        || (servers > 0 && expression.isRanking() && !(term.reduction() instanceof TopK))) {
      // A list that is cut or rounded shows only that there are holders.
      return new Held(1, 1, KeyedSummary.EMPTY, false);
    }
    return listed;
  }

  private static Held heldIn(Expression expression, int index, KeyedSummary values) {
    Term term = expression.terms().get(index);
    int servers = 0;
    int cells = 0;
    for (int cell = 0; cell < values.size(); cell++) {
      servers = Math.max(servers, values.possibly(cell));
      cells += values.possibly(cell);
    }
    boolean hasGroups =
        !term.keys().isEmpty()
            && term.namesKeysApart()
            && (!expression.formula().labels().isEmpty()
                || DepletedGroups.canDecide(expression, index));
    return new Held(
        servers,
        cells,
        hasGroups ? values : KeyedSummary.EMPTY,
        cells == 0 || !(term.reduction() instanceof TopK));
  }
}
