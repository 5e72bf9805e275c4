package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps an {@code absent} from firing because the servers with its series are in maintenance. */
final class RestingHolders {
  /**
   * Where to learn who had a query's series.
   *
   * @param picks those of its terms for which relays are asked a shared question
   */
  record Records(
      String query,
      List<? extends ResolvedTerm> terms,
      Map<Term, Pick> picks,
      Certifier.CatalogView view) {}

  /** A wait's row is dated at most so long after its series were last seen. */
  private static final int BEATS_TO_A_ROW = 3;

  private final Map<Integer, LastHolders> lastHolders = new HashMap<>(0);

  /** By term, the servers in maintenance when it last had series, or lacked their holders. */
  private final Map<Integer, Set<String>> restingBefore = new HashMap<>(0);

  /**
   * By term, the servers in maintenance that may have had its series, until they can answer again.
   */
  private final Map<Integer, Set<String>> holders = new HashMap<>(0);

  private @Nullable Roster known;
  private Set<String> resting = Set.of();

  /**
   * Returns the results, in which a term whose holders are in maintenance may have any series.
   *
   * @param lacksHolders whether holders are missing, so that a term without series may have some
   */
  List<TermResult> doubted(
      Expression expression,
      List<TermResult> results,
      Roster roster,
      boolean lacksHolders,
      Records records) {
    if (roster != known) {
      known = roster;
      resting = roster.inMaintenance(expression.terms());
    }
    List<TermResult> doubted = new ArrayList<>(results);
    for (int index = 0; index < results.size(); index++) {
      if (!expression.testsAbsenceOf(index)) {
        continue;
      }
      Term term = expression.terms().get(index);
      TermResult result = results.get(index);
      LastHolders last = lastHoldersOf(index, records.picks().get(term), result, roster, records);
      if (!follow(index, result, lacksHolders, last, records).isEmpty()
          || last.awaitsRecordsAt(result.instantUs())) {
        doubted.set(index, result.withAnySeries(term.hasKeys()));
      }
    }
    return doubted;
  }

  private LastHolders lastHoldersOf(
      int term, @Nullable Pick pick, TermResult result, Roster roster, Records records) {
    if (result.overReported().size() > 0) {
      LastHolders present = LastHolders.of(result);
      lastHolders.put(term, present);
      return present;
    }
    LastHolders last =
        requireNonNullElseGet(lastHolders.get(term), () -> unseen(result.instantUs(), records));
    if (!result.isBlank()) {
      lastHolders.put(term, last);
      last.follow(roster, records.terms().get(term), result);
    }
    if (!result.isBlank() && result.isSettled()) {
      last.ask(
          records.query(),
          records.terms().get(term),
          result.instantUs(),
          pick,
          records.view().pastValues());
    }
    return last;
  }

  /** An alert's row shows when its series went. A question waits for no record. */
  private static LastHolders unseen(long instantUs, Records records) {
    Catalog catalog = records.view().catalog();
    if (catalog.questions().containsKey(records.query())) {
      return LastHolders.since(Long.MAX_VALUE);
    }
    long lagUs = BEATS_TO_A_ROW * catalog.settings().timetable().beatUs();
    return catalog.pages().of(records.query()).values().stream()
        .map(row -> row.sinceUs() - lagUs)
        .min(Long::compare)
        .map(LastHolders::since)
        .orElseGet(() -> LastHolders.unknownAt(instantUs, lagUs));
  }

  private Set<String> follow(
      int term, TermResult result, boolean lacksHolders, LastHolders last, Records records) {
    if (result.overReported().size() > 0 || (lacksHolders && restingBefore.containsKey(term))) {
      restingBefore.put(term, resting);
      holders.put(term, Set.of());
      return Set.of();
    }
    Set<String> suspects = new HashSet<>(resting);
    suspects.removeAll(restingBefore.getOrDefault(term, resting));
    suspects.addAll(last.resting());
    Set<String> recorded = records.view().catalog().pages().plannedAbsenceOf(records.query());
    Set<String> earlier = holders.getOrDefault(term, recorded);
    earlier.stream().filter(resting::contains).forEach(suspects::add);
    if (!suspects.containsAll(earlier)) {
      warmingUpIn(result).filter(earlier::contains).forEach(suspects::add);
    }
    last.suspect(suspects);
    suspects.removeIf(last::wasSucceeded);
    suspects.removeIf(id -> last.isOnlyNamedBesideAHolder(id) && !recorded.contains(id));
    // The catalog's record is read again until then, since it may be on its way after an edit.
    boolean isStarting = !holders.containsKey(term) && last.awaitsRecordsAt(result.instantUs());
    if (result.isSettled() && !result.isBlank() && !isStarting) {
      restingBefore.remove(term);
      holders.put(term, suspects);
    }
    return suspects;
  }

  private static Stream<String> warmingUpIn(TermResult result) {
    return result.missingMembers().parts().stream()
        .filter(part -> part.reason() == Reason.WARMING_UP)
        .flatMap(MissingMembers.Part::ids);
  }
}
