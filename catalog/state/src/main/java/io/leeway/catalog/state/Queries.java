package io.leeway.catalog.state;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.SchemaChecker;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The standing queries, and the limits that keep any one user from crowding out the others. */
final class Queries {
  static final int MAX_PER_OWNER = 10_000;
  private static final int MAX_IN_ALL = 200_000;

  private record Slowed(Roster roster, Timetable timetable, Map<String, Integer> answersPerBeat) {}

  private final SortedMap<String, StandingQuery> byId = new TreeMap<>();

  /** The same queries, with their schemas corrected for {@link #correctedFor}. */
  private final SortedMap<String, StandingQuery> corrected = new TreeMap<>();

  private final Map<String, Integer> countByOwner = new HashMap<>();
  private final Map<String, Query> frequent = new HashMap<>();
  private final PollingBudget polling;
  private long latestSinceUs = Long.MIN_VALUE;

  /** A cache, which is null once the frequent queries have changed. */
  private @Nullable Slowed slowed;

  private final SchemaChecker schemas;
  private Roster correctedFor = Roster.EMPTY;

  Queries(PollingBudget polling, SchemaChecker schemas) {
    this.polling = polling;
    this.schemas = schemas;
  }

  /** As they are answered. No command's outcome may depend on these. */
  SortedMap<String, StandingQuery> corrected() {
    return Collections.unmodifiableSortedMap(corrected);
  }

  /**
   * Corrects every query for a roster, and returns the ids of those that are now read otherwise.
   */
  List<String> correctFor(Roster roster) {
    if (roster == correctedFor) {
      return List.of();
    }
    correctedFor = roster;
    slowed = null;
    List<String> changed = new ArrayList<>();
    for (StandingQuery stored : byId.values()) {
      Query current = requireNonNull(corrected.get(stored.id())).query();
      Query right = schemas.correct(stored.query(), current, roster);
      if (right != current) {
        corrected.put(stored.id(), stored.withQuery(right));
        changed.add(stored.id());
      }
    }
    return changed;
  }

  /** As they were put. */
  SortedMap<String, StandingQuery> byId() {
    return Collections.unmodifiableSortedMap(byId);
  }

  /** Whether there is such a query, and it is no alert's ranking. */
  boolean isUsers(String id) {
    StandingQuery query = byId.get(id);
    return query != null && !query.isAlertRanking();
  }

  /** In order, the queries that name the metric. */
  List<String> idsThatUse(String metric) {
    return byId.values().stream()
        .filter(standing -> standing.query().expression().metrics().contains(metric))
        .map(StandingQuery::id)
        .toList();
  }

  /** Which limit on the number of queries the put would break, or null if none. */
  @Nullable String problemWithCount(PutQuery put) {
    StandingQuery old = byId.get(put.id());
    if (old == null && byId.size() >= MAX_IN_ALL) {
      return "there are " + MAX_IN_ALL + " queries; delete some";
    }
    boolean gainsOne = old == null || !old.owner().equals(put.owner());
    if (gainsOne && !put.owner().isEmpty() && countOf(put.owner()) >= MAX_PER_OWNER) {
      return "the token %s has %d queries; delete some, or merge them with \"by\""
          .formatted(put.owner(), MAX_PER_OWNER);
    }
    return null;
  }

  /** Which limit the put would break, or null if none. */
  @Nullable String problemWith(PutQuery put, Roster roster, Timetable timetable) {
    String problem = problemWithCount(put);
    if (problem != null || put.query().everyUs() >= timetable.beatUs()) {
      return problem;
    }
    Map<String, Query> others = new HashMap<>(frequent);
    others.remove(put.id());
    return polling.problemWith(put.query(), others.values(), roster, timetable);
  }

  /** See {@link PollingBudget#slowDown}. */
  Map<String, Integer> slowed(Roster roster, Timetable timetable) {
    if (slowed == null || slowed.roster() != roster || !slowed.timetable().equals(timetable)) {
      List<StandingQuery> oldestFirst =
          frequent.keySet().stream()
              .map(id -> requireNonNull(corrected.get(id)))
              .sorted(comparingLong(StandingQuery::sinceUs).thenComparing(StandingQuery::id))
              .toList();
      slowed = new Slowed(roster, timetable, polling.slowDown(oldestFirst, roster, timetable));
    }
    return Collections.unmodifiableMap(slowed.answersPerBeat());
  }

  void put(StandingQuery query) {
    remove(query.id());
    byId.put(query.id(), query);
    latestSinceUs = Math.max(latestSinceUs, query.sinceUs());
    corrected.put(
        query.id(), query.withQuery(schemas.correct(query.query(), query.query(), correctedFor)));
    countByOwner.merge(query.owner(), 1, Integer::sum);
    if (query.query().everyUs() != Query.EVERY_BEAT) {
      frequent.put(query.id(), query.query());
      slowed = null;
    }
  }

  /** No query is dated later than this. One that was may have been deleted since. */
  long latestSinceUs() {
    return latestSinceUs;
  }

  /** Dates those queries up to a revision that are dated after an instant to that instant. */
  void redate(long revision, long sinceUs) {
    slowed = null;
    latestSinceUs = Long.MIN_VALUE;
    for (Map.Entry<String, StandingQuery> entry : byId.entrySet()) {
      StandingQuery query = entry.getValue();
      if (query.revision() <= revision && query.sinceUs() > sinceUs) {
        entry.setValue(query.withSince(sinceUs));
        corrected.computeIfPresent(query.id(), (id, read) -> read.withSince(sinceUs));
      }
      latestSinceUs = Math.max(latestSinceUs, entry.getValue().sinceUs());
    }
  }

  void remove(String id) {
    corrected.remove(id);
    StandingQuery old = byId.remove(id);
    if (old != null) {
      countByOwner.computeIfPresent(old.owner(), (owner, count) -> count > 1 ? count - 1 : null);
      if (frequent.remove(id) != null) {
        slowed = null;
      }
    }
  }

  private int countOf(String owner) {
    return countByOwner.getOrDefault(owner, 0);
  }
}
