package io.leeway.coordinator.episode;

import static io.leeway.coordinator.episode.QueryEpisodes.isBefore;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.OverflowScope;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out how an answer changes a query's overflow, the one episode of all its groups that fired
 * and found no room for their own. Only the slots of its {@link OverflowScope} say which they were,
 * so it stands for every group of an open slot that has no open episode.
 *
 * <pre>
 * the slot   its groups in the answer          the slot becomes
 * closed     one has fired and found no room   open, and its missing members are excused
 * open       all are clear, or there are none  closed. The overflow ends with its last slot
 * open       any other                         open, and those that reported are no longer excused
 * </pre>
 */
final class Overflow {
  private final StandingQuery query;
  private final Answer answer;
  private final Episodes episodes;
  private final @Nullable Episode recorded;
  private final OverflowScope scope;
  private final Map<Labels, Answer.Group> groups;

  /** For each slot, the results of the groups that the overflow stands for while it is open. */
  private final Map<Integer, List<Result>> bySlot = new HashMap<>();

  Overflow(StandingQuery query, Answer answer, Episodes episodes) {
    Episodes.OfQuery ofQuery = episodes.of(query.id());
    this.query = query;
    this.answer = answer;
    this.episodes = episodes;
    this.recorded = ofQuery.overflow();
    this.scope = ofQuery.scope().dividedBy(query.query().expression().by());
    this.groups = QueryEpisodes.groupsOf(query.query(), answer);
    answer.unlisted().others().forEach(others -> add(others.labels(), others.result()));
    groups.forEach(
        (labels, group) -> {
          // A group's own episode takes over, unless it had to leave out its list.
          Episode own = ofQuery.open().get(labels);
          if (own == null || own.omitsExcused()) {
            add(group.labels(), group.result());
          }
        });
  }

  /**
   * Whether the closing of its slot has shown that a firing is over. It has if it is later, and
   * overlooked none of the members that hold the firing.
   */
  boolean hasEnded(Episode refused) {
    if (recorded == null
        || !scope.ended().get(scope.slotOf(refused.group()))
        || isBefore(recorded.lastEndUs(), refused.firedUs() + 1, answer.timestampUs())) {
      return false;
    }
    List<String> holders = holdersOf(refused).toList();
    return recorded.omitsExcused()
        ? holders.isEmpty()
        : recorded.excused().values().stream().allMatch(ids -> Collections.disjoint(ids, holders));
  }

  /**
   * Returns the change to the recorded overflow, or null if that should stay.
   *
   * @param refused the episodes that this coordinator would begin, if there were room
   */
  @Nullable Change next(List<Episode> refused) {
    long instantUs = answer.timestampUs();
    BitSet firing = new BitSet();
    Set<String> holders = new HashSet<>();
    for (Episode episode : refused) {
      firing.set(scope.slotOf(episode.group()));
      holdersOf(episode).forEach(holders::add);
    }
    Map<String, Set<String>> excused = Map.of();
    BitSet closed = new BitSet();
    long endUs = instantUs;
    long firedAgainUs = recorded == null ? Episode.NEVER : recorded.firedAgainUs();
    if (recorded != null && recorded.isOpen()) {
      excused = without(holders, recorded.excused());
      if (isBefore(recorded.firedUs(), instantUs + 1, instantUs)) {
        excused = QueryEpisodes.stillMissing(query.query(), excused, answer.result());
      }
      for (Episode episode : refused) {
        if (QueryEpisodes.isNewsOfFiring(query.query(), recorded, episode.firedUs(), instantUs)) {
          firedAgainUs = Math.max(firedAgainUs, episode.firedUs());
        }
      }
      for (int slot : minus(scope.open(), firing).stream().toArray()) {
        OptionalLong ofSlotUs = endOf(slot, recorded);
        closed.set(slot, ofSlotUs.isPresent());
        endUs = Math.min(endUs, ofSlotUs.orElse(endUs));
      }
    }
    BitSet opened = minus(firing, scope.open());
    if (!opened.isEmpty()) {
      excused = without(holders, withMissingOf(opened, refused, excused));
    } else if (recorded == null
        || !recorded.isOpen()
        || (closed.isEmpty()
            && excused.equals(recorded.excused())
            && firedAgainUs == recorded.firedAgainUs())) {
      return null;
    }
    return changeTo(opened, closed, endUs, firedAgainUs, excused);
  }

  private Change changeTo(
      BitSet opened,
      BitSet closed,
      long endUs,
      long firedAgainUs,
      Map<String, Set<String>> excused) {
    long instantUs = answer.timestampUs();
    BitSet open = minus(scope.open(), closed);
    open.or(opened);
    long firedUs = recorded == null ? Episode.NEVER : recorded.firedUs();
    if (!opened.isEmpty()) {
      // A later date makes every coordinator forget whom it has found innocent.
      firedUs = isBefore(firedUs, instantUs, instantUs) ? instantUs : firedUs + 1;
    }
    long lastEndUs = recorded == null ? Episode.NEVER : recorded.lastEndUs();
    Episode next =
        new Episode(
            Collections.emptySortedMap(),
            recorded == null ? 1 : recorded.version() + 1,
            closed.isEmpty() ? lastEndUs : endUs,
            firedUs,
            firedAgainUs,
            excused,
            false,
            open.isEmpty() ? endUs : Episode.OPEN);
    // An overflow that begins again no longer says whom its end overlooked.
    BitSet endedBefore = scope.open().isEmpty() ? new BitSet() : minus(scope.ended(), opened);
    return Change.ofOverflow(
        query,
        episodes.fitOverflow(query, next),
        new OverflowScope(scope.by(), open, closed.isEmpty() ? endedBefore : closed));
  }

  /** Returns the instant by which the end of an open slot is dated, if the answer ends it. */
  private OptionalLong endOf(int slot, Episode open) {
    if (QueryEpisodes.hidesGroups(answer) && !QueryEpisodes.hasNoMembers(Labels.NONE, answer)) {
      return OptionalLong.empty();
    }
    long endUs = answer.timestampUs();
    for (Result result : bySlot.getOrDefault(slot, List.of())) {
      if (result.alert() != AlertState.CLEAR) {
        return OptionalLong.empty();
      }
      AlertDecision.Failure failure = requireNonNull(result.alertDecision()).failure();
      if (failure != null) {
        if (failure.overflowVersion() != open.version()) {
          return OptionalLong.empty();
        }
        endUs = Math.min(endUs, failure.atUs());
      }
    }
    return isBefore(open.firedUs(), endUs, answer.timestampUs())
        ? OptionalLong.of(endUs)
        : OptionalLong.empty();
  }

  /** Excuses whom the new slots lack too, but nobody who holds a slot that was open before. */
  private Map<String, Set<String>> withMissingOf(
      BitSet opened, List<Episode> refused, Map<String, Set<String>> excused) {
    Map<String, Set<String>> lacked = new TreeMap<>();
    missingIn(opened)
        .forEach(missing -> addAll(lacked, missing.excusable(query.query().expression())));
    refused.stream()
        .filter(episode -> opened.get(scope.slotOf(episode.group())))
        .forEach(episode -> addAll(lacked, episode.excused()));
    Set<String> holders = new HashSet<>();
    missingIn(scope.open()).flatMap(missing -> missing.besides(excused)).forEach(holders::add);
    Map<String, Set<String>> all = without(holders, lacked);
    addAll(all, excused);
    return all;
  }

  private Stream<MissingMembers> missingIn(BitSet slots) {
    return slots.stream()
        .boxed()
        .flatMap(slot -> bySlot.getOrDefault(slot, List.of()).stream())
        .map(result -> result.coverage().missing())
        .distinct();
  }

  /** The rest of its slot, or else the whole answer, stands in for a group that is hidden. */
  private Stream<String> holdersOf(Episode refused) {
    Answer.Group group = groups.get(refused.labels());
    List<Result> results =
        group != null
            ? List.of(group.result())
            : bySlot.getOrDefault(scope.slotOf(refused.group()), List.of(answer.result()));
    return results.stream()
        .map(result -> result.coverage().missing())
        .distinct()
        .flatMap(missing -> missing.besides(refused.excused()));
  }

  private void add(Map<String, String> group, Result result) {
    bySlot.computeIfAbsent(scope.slotOf(group), unused -> new ArrayList<>()).add(result);
  }

  private static BitSet minus(BitSet slots, BitSet others) {
    BitSet rest = (BitSet) slots.clone();
    rest.andNot(others);
    return rest;
  }

  private static void addAll(Map<String, Set<String>> all, Map<String, Set<String>> more) {
    more.forEach((value, ids) -> all.computeIfAbsent(value, unused -> new HashSet<>()).addAll(ids));
  }

  private static Map<String, Set<String>> without(
      Set<String> holders, Map<String, Set<String>> excused) {
    Map<String, Set<String>> rest = new TreeMap<>();
    excused.forEach(
        (value, members) -> {
          Set<String> others = new HashSet<>(members);
          others.removeAll(holders);
          if (!others.isEmpty()) {
            rest.put(value, others);
          }
        });
    return rest;
  }
}
