package io.leeway.catalog.state;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.RecordedName;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standing queries, and the limits that keep any one user from crowding out the others. */
final class Queries {
  static final int MAX_PER_OWNER = 10_000;
  private static final int MAX_IN_ALL = 200_000;

  private record Slowed(Roster roster, Timetable timetable, Map<String, Integer> answersPerBeat) {}

  private final SortedMap<String, StandingQuery> byId = new TreeMap<>();

  private final SortedMap<String, StandingQuery> questions = new TreeMap<>();

  /** The queries and the questions again, since every answer is held against the catalog's. */
  private final Map<String, StandingQuery> everyById = new HashMap<>();

  private final SortedMap<String, StandingQuery> alertsAndRankings = new TreeMap<>();
  private final Map<String, Integer> countByOwner = new HashMap<>();
  private final Map<String, Query> frequent = new HashMap<>();
  private final PollingBudget polling;
  private final StepSources stepSources = new StepSources();

  /** Tests whether servers may give series of a name. */
  private final Predicate<String> mayBeGiven;

  private final Map<String, Integer> readersByRecordedName = new HashMap<>();
  private long latestSinceUs = Long.MIN_VALUE;

  /** A cache, which is null once the frequent queries have changed. */
  private @Nullable Slowed slowed;

  /** The declarations that the queries are compiled for. */
  private List<Metric> declared = List.of();

  Queries(PollingBudget polling, Predicate<String> mayBeGiven) {
    this.mayBeGiven = mayBeGiven;
    this.polling = polling;
  }

  /**
   * Compiles again the queries whose metrics have come to be declared, or whose recorded names have
   * come to be given or have ceased to be. Returns their ids.
   */
  List<String> follow(List<Metric> metrics, boolean hasNewsOfNames) {
    if (metrics.equals(declared) && !hasNewsOfNames) {
      return List.of();
    }
    declared = metrics;
    List<StandingQuery> changed =
        withQuestions().stream().filter(old -> !compiled(old).equals(old)).toList();
    changed.forEach(this::put);
    return changed.stream().map(StandingQuery::id).toList();
  }

  /**
   * Puts and removes hidden queries to suit their readers. Returns the ids of those changed.
   *
   * @param restored what a backup says of them, by id
   */
  List<String> followReaders(
      long revision, long stampUs, Map<String, OriginChange.KeptSteps> restored) {
    List<String> changed = new ArrayList<>();
    for (Map.Entry<String, @Nullable StandingQuery> one :
        stepSources.takeWanted(byId, revision, stampUs).entrySet()) {
      String id = one.getKey();
      StandingQuery old = byId.get(id);
      StandingQuery wanted = one.getValue();
      OriginChange.KeptSteps kept = restored.get(id);
      if (wanted != null && kept != null) {
        wanted = StepSources.withAnnotations(wanted, kept.annotations());
      }
      if (wanted == null) {
        remove(id);
      } else if (!wanted.equals(old)) {
        put(wanted);
      }
      if (!Objects.equals(wanted, old)) {
        changed.add(id);
      }
    }
    return changed;
  }

  StepSources stepSources() {
    return stepSources;
  }

  /** Returns whether every metric that an expression names is declared. */
  boolean areDeclared(Expression expression) {
    return expression.metrics().stream()
        .allMatch(
            name ->
                declared.stream()
                    .anyMatch(
                        metric -> metric.name().equals(name) && !metric.equals(Roster.DELETED)));
  }

  Set<String> recordedNames() {
    return Collections.unmodifiableSet(readersByRecordedName.keySet());
  }

  SortedMap<String, StandingQuery> byId() {
    return Collections.unmodifiableSortedMap(byId);
  }

  SortedMap<String, StandingQuery> questions() {
    return Collections.unmodifiableSortedMap(questions);
  }

  Collection<StandingQuery> alertsAndRankings() {
    return Collections.unmodifiableCollection(alertsAndRankings.values());
  }

  List<StandingQuery> withQuestions() {
    return Stream.concat(byId.values().stream(), questions.values().stream()).toList();
  }

  @Nullable StandingQuery queryOrQuestion(String id) {
    return everyById.get(id);
  }

  /** Whether there is such a query, and it is no alert's ranking. */
  boolean isUsers(String id) {
    StandingQuery query = byId.get(id);
    return query != null && !query.isAlertRanking();
  }

  /** In order, the queries that name the metric. */
  List<String> idsThatUse(String metric) {
    return byId.values().stream()
        .filter(standing -> !standing.isOfSteps())
        .filter(standing -> standing.query().asWritten().expression().metrics().contains(metric))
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
  @Nullable String problemWith(PutQuery put, int version, Roster roster, Timetable timetable) {
    String problem = problemWithCount(put);
    if (problem != null || put.query().everyUs() >= timetable.beatUs()) {
      return problem;
    }
    Map<String, Query> others = new HashMap<>(frequent);
    others.remove(put.id());
    boolean isWithinShare =
        version >= Versions.OLDEST_WITH_SHARES_OF_POLLING
            && isWithinShareOfPolling(put, roster, timetable);
    return polling.problemWith(
        put.query(), isWithinShare ? List.of() : others.values(), roster, timetable);
  }

  private boolean isWithinShareOfPolling(PutQuery put, Roster roster, Timetable timetable) {
    Set<String> owners = new HashSet<>(Set.of(put.owner()));
    Map<String, Query> own = new HashMap<>();
    frequent.forEach(
        (id, query) -> {
          String owner = requireNonNull(byId.get(id)).owner();
          owners.add(owner);
          if (owner.equals(put.owner())) {
            own.put(id, query);
          }
        });
    own.put(put.id(), put.query());
    return polling.fitsShare(own.values(), owners.size(), roster, timetable);
  }

  /** See {@link PollingBudget#slowDown}. */
  Map<String, Integer> slowed(Roster roster, Timetable timetable) {
    if (slowed == null || slowed.roster() != roster || !slowed.timetable().equals(timetable)) {
      List<StandingQuery> oldestFirst =
          frequent.keySet().stream()
              .map(id -> requireNonNull(byId.get(id)))
              .sorted(comparingLong(StandingQuery::sinceUs).thenComparing(StandingQuery::id))
              .toList();
      slowed = new Slowed(roster, timetable, polling.slowDown(oldestFirst, roster, timetable));
    }
    return Collections.unmodifiableMap(slowed.answersPerBeat());
  }

  void put(StandingQuery written) {
    StandingQuery query = compiled(written);
    remove(query.id());
    (query.isQuestion() ? questions : byId).put(query.id(), query);
    everyById.put(query.id(), query);
    if (!query.isQuestion() && (query.query().alert() != null || query.isAlertRanking())) {
      alertsAndRankings.put(query.id(), query);
    }
    latestSinceUs = Math.max(latestSinceUs, query.sinceUs());
    countByOwner.merge(query.owner(), 1, Integer::sum);
    countReader(query, 1);
    stepSources.add(query);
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
    stepSources.onRedated();
    latestSinceUs = Long.MIN_VALUE;
    redate(byId, revision, sinceUs);
    redate(questions, revision, sinceUs);
    redate(alertsAndRankings, revision, sinceUs);
    redate(everyById, revision, sinceUs);
  }

  private void redate(Map<String, StandingQuery> some, long revision, long sinceUs) {
    for (Map.Entry<String, StandingQuery> entry : some.entrySet()) {
      StandingQuery query = entry.getValue();
      if (query.revision() <= revision && query.sinceUs() > sinceUs) {
        entry.setValue(query.withSince(sinceUs));
      }
      latestSinceUs = Math.max(latestSinceUs, entry.getValue().sinceUs());
    }
  }

  void remove(String id) {
    alertsAndRankings.remove(id);
    StandingQuery old = (questions.containsKey(id) ? questions : byId).remove(id);
    everyById.remove(id);
    if (old != null) {
      countReader(old, -1);
      stepSources.remove(old);
      countByOwner.computeIfPresent(old.owner(), (owner, count) -> count > 1 ? count - 1 : null);
      if (frequent.remove(id) != null) {
        slowed = null;
      }
    }
  }

  private StandingQuery compiled(StandingQuery standing) {
    Query query = standing.query();
    Query written = query.asWritten().withDeclared(areDeclared(query.asWritten().expression()));
    if (query.fallback() == null
        || query.recorded().stream().map(RecordedName::metric).noneMatch(mayBeGiven)) {
      return standing.withQuery(written);
    }
    boolean isUnchanged = query.usesFallback() && query.asWritten().equals(written);
    return isUnchanged ? standing : standing.withQuery(written.usingFallback());
  }

  private void countReader(StandingQuery standing, int sign) {
    for (RecordedName name : standing.query().recorded()) {
      readersByRecordedName.merge(name.metric(), sign, Integer::sum);
      readersByRecordedName.remove(name.metric(), 0);
    }
  }

  private int countOf(String owner) {
    return countByOwner.getOrDefault(owner, 0);
  }
}
