package io.leeway.coordinator.episode;

import static io.leeway.coordinator.episode.QueryEpisodes.isBefore;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.FiringMark;
import io.leeway.catalog.state.OverflowScope;
import io.leeway.catalog.state.RecordEpisodes.Lifting;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The firing answers of tolerant alerts that nobody has been told yet, because a crash of this
 * coordinator could leave the others to call them clear. One may be told once the catalog has its
 * episodes, dated by its instant. If those take more than one write, a {@link FiringMark} stands in
 * for them, so that no answer waits for long lists.
 */
final class UntoldFirings {
  /** A write takes no more firings once it has this much of them, and the same of liftings. */
  private static final long BYTES_PER_WRITE = 100_000;

  private static final class Untold {
    final StandingQuery query;
    final Answer answer;
    final List<SortedMap<String, String>> groups;
    final long expiresAtUs;
    boolean wasWritten;

    /** The serial of the first write that marked it. */
    long markedBy = Long.MAX_VALUE;

    Untold(StandingQuery query, Answer answer, long nowUs) {
      this.query = query;
      this.answer = answer;
      this.expiresAtUs = nowUs + CatalogTimes.LONGEST_HOLD_US;
      this.groups = firingGroups(query, answer);
    }
  }

  private final RandomGenerator random;

  /** In the order of their turns. */
  private final Map<String, List<Untold>> byQuery = new LinkedHashMap<>();

  /** The queries of which this coordinator may know more than their episodes say. */
  private final Set<String> unwritten = new HashSet<>();

  private final Map<String, List<Lifting>> liftings = new HashMap<>();

  /** By query and then by slot, the latest instant at which a group was seen to fire here. */
  private final Map<String, Map<Integer, Long>> seenFiringUs = new HashMap<>();

  /** Null until the first mark. */
  private @Nullable Long writer;

  private long serial;

  UntoldFirings(RandomGenerator random) {
    this.random = random;
  }

  /** Notes an answer's firing, and keeps it among the untold if it is to wait. */
  void add(StandingQuery query, Answer answer, boolean waits, long nowUs) {
    if (answer.result().alert() != AlertState.FIRING || query.query().tolerance().isNone()) {
      return;
    }
    OverflowScope scope = OverflowScope.of(query.query().expression().by(), new BitSet());
    Map<Integer, Long> seen = seenFiringUs.computeIfAbsent(query.id(), unused -> new HashMap<>());
    firingGroups(query, answer)
        .forEach(group -> seen.put(scope.slotOf(group), answer.timestampUs()));
    if (waits) {
      byQuery
          .computeIfAbsent(query.id(), unused -> new ArrayList<>())
          .add(new Untold(query, answer, nowUs));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Answers are large, and each is offered once.
  boolean contains(Answer answer) {
    return byQuery.getOrDefault(answer.query(), List.of()).stream()
        .anyMatch(untold -> untold.answer == answer);
  }

  boolean hasUnwritten(String query) {
    return unwritten.contains(query);
  }

  void setUnwritten(String query, boolean hasAny) {
    if (hasAny) {
      unwritten.add(query);
    } else {
      unwritten.remove(query);
    }
  }

  void forget(String query) {
    byQuery.remove(query);
    seenFiringUs.remove(query);
    unwritten.remove(query);
    liftings.remove(query);
  }

  /** Lets go of the answers that the catalog has, and finds the marks that are no longer needed. */
  void review(StandingQuery query, Answer latest, Episodes episodes) {
    List<FiringMark> marks = episodes.marksOf(query.id());
    long marked = marks.stream().filter(this::isOwn).mapToLong(FiringMark::serial).sum();
    removeIf(
        query.id(),
        untold ->
            untold.query.sinceUs() != query.sinceUs()
                || untold.markedBy <= marked
                || isRecorded(untold, episodes.of(query.id())));

    liftings.remove(query.id());
    for (FiringMark mark : marks) {
      boolean isListed =
          isOwn(mark) && !hasUnwritten(query.id()) && !byQuery.containsKey(query.id());
      OverflowScope over = isListed ? mark.scope() : slotsShownClear(query, mark, latest);
      if (over.open().isEmpty() && !isOwn(mark) && !hasUnwritten(query.id())) {
        over = slotsSeenFiring(query, mark);
      }
      if (!over.open().isEmpty()) {
        liftings
            .computeIfAbsent(query.id(), unused -> new ArrayList<>())
            .add(new Lifting(query.id(), mark.of(over)));
      }
    }
  }

  /**
   * Returns the firings of the next write.
   *
   * @param leftOut the queries that have changes which are not in it
   */
  List<Firing> nextFirings(Catalog catalog, Set<String> leftOut, long nowUs) {
    List<Firing> firings = new ArrayList<>();
    long bytes = 0;
    serial++;
    for (String id : List.copyOf(byQuery.keySet())) {
      StandingQuery query = catalog.queries().get(id);
      removeIf(
          id,
          untold ->
              untold.expiresAtUs <= nowUs
                  || query == null
                  || untold.query.sinceUs() != query.sinceUs());
      List<Untold> answers = bytes < BYTES_PER_WRITE ? byQuery.remove(id) : null;
      if (answers != null) {
        byQuery.put(id, answers);
        // An instant may be answered many times, and those that do not fit wait for the next write.
        for (int next = 0; next < answers.size() && bytes < BYTES_PER_WRITE; next++) {
          Untold untold = answers.get(next);
          boolean marks = untold.wasWritten || (leftOut.contains(id) && hasUnwritten(id));
          Firing firing = firingOf(untold, marks);
          firings.add(firing);
          bytes += firing.size();
        }
      }
    }
    return firings;
  }

  List<Lifting> nextLiftings() {
    List<Lifting> next = new ArrayList<>();
    Iterator<List<Lifting>> rest = liftings.values().iterator();
    for (long bytes = 0; rest.hasNext() && bytes < BYTES_PER_WRITE; rest.remove()) {
      for (Lifting lifting : rest.next()) {
        next.add(lifting);
        bytes += lifting.size();
      }
    }
    return next;
  }

  private Firing firingOf(Untold untold, boolean marks) {
    long instantUs = untold.answer.timestampUs();
    FiringMark mark = null;
    if (marks) {
      OverflowScope scope = OverflowScope.of(untold.query.query().expression().by(), new BitSet());
      untold.groups.forEach(group -> scope.open().set(scope.slotOf(group)));
      writer = writer == null ? random.nextLong() : writer;
      mark = new FiringMark(writer, serial, instantUs, scope);
    }
    untold.wasWritten = true;
    untold.markedBy = marks ? serial : Long.MAX_VALUE;
    List<Long> hashes = untold.groups.stream().map(Firing::hashOf).toList();
    return new Firing(untold.query.id(), untold.query.sinceUs(), instantUs, hashes, mark);
  }

  private boolean isRecorded(Untold untold, Episodes.OfQuery recorded) {
    if (hasUnwritten(untold.query.id())) {
      return false;
    }
    long instantUs = untold.answer.timestampUs();
    for (SortedMap<String, String> group : untold.groups) {
      Episode own = recorded.get(Labels.of(group));
      boolean isKnown =
          own != null && own.isOpen()
              ? own.lastFiredUs() >= instantUs
              : (own != null && own.endedUs() > instantUs)
                  || recorded.overflowOf(untold.query.query(), group) != null;
      if (!isKnown) {
        return false;
      }
    }
    return true;
  }

  /** Those slots of a mark in which every group has since been clear over all of its members. */
  private static OverflowScope slotsShownClear(
      StandingQuery query, FiringMark mark, Answer answer) {
    long instantUs = answer.timestampUs();
    if (!isBefore(mark.firedUs(), instantUs, instantUs)
        || (QueryEpisodes.hidesGroups(answer)
            && !QueryEpisodes.hasNoMembers(Labels.NONE, answer))) {
      return OverflowScope.NONE;
    }
    OverflowScope scope = mark.scope().dividedBy(query.query().expression().by());
    BitSet slots = (BitSet) scope.open().clone();
    QueryEpisodes.groupsOf(query.query(), answer).values().stream()
        .filter(group -> !isClearOverAll(group.result()))
        .forEach(group -> slots.clear(scope.slotOf(group.labels())));
    answer.unlisted().others().stream()
        .filter(others -> !isClearOverAll(others.result()))
        .forEach(others -> slots.clear(scope.slotOf(others.labels())));
    return OverflowScope.of(scope.by(), slots);
  }

  /**
   * Those slots of another's mark that have fired here too, and no earlier. The lists from here
   * stand in for its writer's, which may have stopped.
   */
  private OverflowScope slotsSeenFiring(StandingQuery query, FiringMark mark) {
    OverflowScope scope = mark.scope().dividedBy(query.query().expression().by());
    Map<Integer, Long> seen = seenFiringUs.getOrDefault(query.id(), Map.of());
    BitSet slots = new BitSet();
    scope.open().stream()
        .filter(slot -> seen.getOrDefault(slot, Long.MIN_VALUE) >= mark.firedUs())
        .forEach(slots::set);
    return OverflowScope.of(scope.by(), slots);
  }

  private static List<SortedMap<String, String>> firingGroups(StandingQuery query, Answer answer) {
    return QueryEpisodes.groupsOf(query.query(), answer).values().stream()
        .filter(group -> group.result().alert() == AlertState.FIRING)
        .map(Answer.Group::labels)
        .toList();
  }

  private static boolean isClearOverAll(Result result) {
    return new AlertDecision(AlertState.CLEAR, Basis.ALL).equals(result.alertDecision());
  }

  private boolean isOwn(FiringMark mark) {
    return Objects.equals(writer, mark.writer());
  }

  private void removeIf(String query, Predicate<Untold> isOver) {
    byQuery.computeIfPresent(
        query,
        (same, answers) -> {
          answers.removeIf(isOver);
          return answers.isEmpty() ? null : answers;
        });
  }
}
