package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.ServerRanking;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the servers behind a firing alert in its rows. An aggregate does not say who they are, so a
 * ranking of them is registered as an ordinary query for as long as the alert fires, and a count of
 * them too if a list is full. Each coordinator that answers it asks for the same ones, and a quiet
 * alert costs nothing.
 */
final class ServerRankings {
  /** Limits the queries that are added when many alerts fire at once. */
  private static final int MAX_RANKINGS = 20;

  /** Twice what a ranking lists, which leaves room for servers at fault that have gone missing. */
  private static final int MAX_SERVERS_NAMED = 2 * ServerRanking.SERVERS;

  private static final int MAX_ROWS_PER_WRITE = 50;

  /** How long a ranking outlives its alert, and the wait before a refused one is put again. */
  private static final Duration PAUSE = Duration.ofMinutes(1);

  /** A page whose servers only change places is written no more often than this. */
  private static final long REORDER_US = 15_000_000;

  /** A ranking that was put for one revision of its alert. */
  private record Put(String id, long revision) {}

  private record Look(AlertSnapshot.Entry alert, AlertSnapshot.@Nullable Entry ranking) {}

  private final Map<String, Instant> neededAt = new HashMap<>();
  private final Map<Put, Instant> putAt = new HashMap<>();

  /**
   * By alert, the answer by which servers were last named. Coordinators may differ until the next.
   */
  private final Map<String, Long> namedAtUs = new HashMap<>();

  /** By alert, what it and its ranking were when it last had no servers to name. */
  private final Map<String, Look> namedInFull = new HashMap<>();

  /** Returns the results of an alert's count of its servers, by group, if it has one. */
  static Map<Labels, Result> countsOf(StandingQuery alert, AlertSnapshot snapshot) {
    return resultsOf(countIdOf(alert.id()), ServerRanking::countOf, alert, snapshot);
  }

  /** Returns the results of an alert's ranking of its servers, by group, if it has one. */
  static Map<Labels, Result> rankingsOf(StandingQuery alert, AlertSnapshot snapshot) {
    return resultsOf(idOf(alert.id()), ServerRanking::of, alert, snapshot);
  }

  /** Returns whether servers at fault may lie beyond a ranking, since it lists no innocent one. */
  static boolean mayLackSome(Query alert, Result ranked) {
    if (ranked.ranking().size() < ServerRanking.SERVERS) {
      return false;
    }
    List<Ranked> culprits = culpritsIn(alert, ranked);
    return ranked.ranking().stream()
        .allMatch(one -> culprits.contains(one) || ServerRanking.isInDoubt(alert, one.range()));
  }

  /** Returns whether an alert is of a kind whose servers at fault are ranked. */
  static boolean isRankable(Query alert, AlertSnapshot snapshot) {
    return !isOfSeries(alert, snapshot) && ServerRanking.existsFor(alert);
  }

  static boolean isFull(AlertSnapshot snapshot) {
    return snapshot.rankings().size() >= MAX_RANKINGS;
  }

  /** Returns whether an alert on each series has so many groups that its answer may lack some. */
  static boolean listsTooFew(AlertSnapshot.Entry alert) {
    return alert.answer().groups().size() >= TopK.MAX_K
        && ServerRanking.isOfEachSeries(alert.query().query());
  }

  /** Returns whether a sum or a count has fallen too far only because members are missing. */
  static boolean blamesTheMissing(Query alert, Result result) {
    Range whole = result.range();
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    return result.missing() > 0
        && requireNonNull(result.alertDecision()).basis() == Basis.REPORTED
        && (whole == null || threshold == null || !threshold.passes(whole.hi()))
        && ServerRanking.isOfAShortfall(alert);
  }

  /** Returns the ids of the registered queries that this coordinator's alerts need answers to. */
  static Set<String> neededBy(AlertSnapshot snapshot) {
    return snapshot.alerts().values().stream()
        .filter(alert -> !alert.pages().isEmpty())
        .flatMap(alert -> idsOf(alert.query().id()))
        .filter(snapshot.rankings()::containsKey)
        .collect(Collectors.toSet());
  }

  /** Returns the writes that name servers, and that put and delete the queries that find them. */
  List<Command> changes(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    putAt.values().removeIf(at -> at.plus(PAUSE).isBefore(now));
    neededAt.keySet().retainAll(snapshot.rankings().keySet());
    namedAtUs.keySet().retainAll(snapshot.alerts().keySet());
    namedInFull.keySet().retainAll(snapshot.alerts().keySet());
    if (snapshot.problem() != null) {
      return List.of();
    }
    List<Command> changes = new ArrayList<>();
    for (AlertSnapshot.Entry alert : snapshot.alerts().values()) {
      StandingQuery query = alert.query();
      if (alert.answer().result().alert() == AlertState.FIRING) {
        require(idOf(query.id()), ServerRanking::of, query, snapshot).ifPresent(changes::add);
        if (listsTooFew(alert)
            || alert.pages().stream()
                .anyMatch(page -> page.servers().size() >= ServerRanking.SERVERS)) {
          require(countIdOf(query.id()), ServerRanking::countOf, query, snapshot)
              .ifPresent(changes::add);
        }
        name(alert, snapshot).ifPresent(changes::add);
      } else {
        namedInFull.remove(query.id());
      }
    }
    for (String alert : snapshot.pagingElsewhere()) {
      idsOf(alert).forEach(id -> neededAt.put(id, now));
    }
    for (String id : snapshot.rankings().keySet()) {
      if (neededAt.computeIfAbsent(id, unused -> now).plus(PAUSE).isBefore(now)) {
        neededAt.remove(id);
        changes.add(new Command.DeleteQuery(id));
      }
    }
    return changes;
  }

  private Optional<Command> name(AlertSnapshot.Entry alert, AlertSnapshot snapshot) {
    StandingQuery query = alert.query();
    Look look = new Look(alert, snapshot.rankings().get(idOf(query.id())));
    if (Objects.equals(namedAtUs.get(query.id()), alert.answer().timestampUs())
        || look.equals(namedInFull.get(query.id()))) {
      return Optional.empty();
    }
    Map<Labels, Result> results = alert.results();
    Map<Labels, Result> ranked = rankingsOf(query, snapshot);
    List<PageChange.Row> rows = new ArrayList<>();
    boolean mayReorder =
        alert.answer().timestampUs()
            >= namedAtUs.getOrDefault(query.id(), Long.MIN_VALUE) + REORDER_US;
    for (Page page : alert.pages()) {
      Result result = results.get(page.labels());
      if (result != null
          && result.alert() == AlertState.FIRING
          && rows.size() < MAX_ROWS_PER_WRITE) {
        List<String> servers = serversOf(query.query(), result, ranked.get(page.labels()), page);
        if (mayReorder
            ? !servers.equals(page.servers())
            : !Set.copyOf(servers).equals(Set.copyOf(page.servers()))) {
          rows.add(
              PageChange.Row.of(
                  query, page.stored(page.version(), Excused.NOBODY, 0).naming(servers)));
        }
      }
    }
    if (rows.isEmpty()) {
      namedInFull.put(query.id(), look);
    } else if (rows.size() < MAX_ROWS_PER_WRITE) {
      namedAtUs.put(query.id(), alert.answer().timestampUs());
    }
    return rows.isEmpty() ? Optional.empty() : Optional.of(new PageChange.NameServers(rows));
  }

  /**
   * Returns the servers at fault, the worst first. A server that was named before and is now
   * missing comes last, since nothing shows that it is no longer at fault. An older ranking may
   * list a server that the page excuses, which the page would not wait for.
   */
  private static List<String> serversOf(
      Query alert, Result result, @Nullable Result ranked, Page page) {
    List<String> namedBefore = page.servers();
    if (blamesTheMissing(alert, result)) {
      return result.missingSources().stream().limit(ServerRanking.SERVERS).toList();
    } else if (ranked == null || ranked.range() == null) {
      return namedBefore;
    }
    Stream<String> heard = culpritsIn(alert, ranked).stream().map(ServerRankings::serverOf);
    // The two answers may be of different beats.
    Stream<String> unheard =
        namedBefore.stream()
            .filter(
                named ->
                    Stream.of(result, ranked)
                        .anyMatch(either -> either.coverage().missing().mayInclude(named)));
    return Stream.concat(heard, unheard)
        .filter(server -> !page.excused().ids().contains(server))
        .distinct()
        .limit(MAX_SERVERS_NAMED)
        .toList();
  }

  private static List<Ranked> culpritsIn(Query alert, Result ranked) {
    boolean namesOnlyTheFirst = ServerRanking.namesOnlyTheFirst(alert);
    List<Ranked> leaders =
        ranked.ranking().stream()
            .filter(leader -> ServerRanking.isAtFault(alert, leader.range()))
            .filter(leader -> leader.bestRank() == 1 || !namesOnlyTheFirst)
            .toList();
    List<Ranked> beyond =
        leaders.stream()
            .filter(leader -> ServerRanking.mayPassAlone(alert, leader.range()))
            .toList();
    return beyond.isEmpty() ? leaders : beyond;
  }

  private static String serverOf(Ranked leader) {
    return leader.labels().getOrDefault(Schema.INSTANCE, leader.source());
  }

  /** A query that was put for a former question is of other servers, and so gives no results. */
  private static Map<Labels, Result> resultsOf(
      String id,
      Function<Query, Optional<Query>> derive,
      StandingQuery alert,
      AlertSnapshot snapshot) {
    AlertSnapshot.Entry registered = snapshot.rankings().get(id);
    if (registered == null) {
      return Map.of();
    }
    boolean isCurrent =
        registered.query().revision() > alert.revision()
            || derive
                .apply(alert.query())
                .map(Query::toString)
                .equals(Optional.of(registered.query().query().toString()));
    return isCurrent ? registered.results() : Map.of();
  }

  private Optional<Command> require(
      String id,
      Function<Query, Optional<Query>> derive,
      StandingQuery alert,
      AlertSnapshot snapshot) {
    if (!resultsOf(id, derive, alert, snapshot).isEmpty()) {
      neededAt.put(id, snapshot.now());
      return Optional.empty();
    } else if (putAt.containsKey(new Put(id, alert.revision()))
        || Math.max(snapshot.rankings().size(), putAt.size()) >= MAX_RANKINGS) {
      return Optional.empty();
    }
    // A ranking cannot be made for groups of series, and a refused one would take another's place.
    Optional<Query> wanted =
        isOfSeries(alert.query(), snapshot) ? Optional.empty() : derive.apply(alert.query());
    wanted.ifPresent(unused -> putAt.put(new Put(id, alert.revision()), snapshot.now()));
    return wanted.map(
        query -> new Command.PutQuery(id, query, StandingQuery.RANKING_OWNER, Metadata.NONE));
  }

  private static boolean isOfSeries(Query alert, AlertSnapshot snapshot) {
    return alert.expression().by().stream().anyMatch(snapshot.roster()::lacksLabel);
  }

  private static Stream<String> idsOf(String alert) {
    return Stream.of(idOf(alert), countIdOf(alert));
  }

  private static String idOf(String alert) {
    byte[] id = (StandingQuery.RANKING_PREFIX + alert).getBytes(UTF_8);
    return StandingQuery.RANKING_PREFIX
        + (id.length <= Names.MAX_LENGTH ? alert : UUID.nameUUIDFromBytes(id));
  }

  private static String countIdOf(String alert) {
    return StandingQuery.RANKING_PREFIX + "count:" + UUID.nameUUIDFromBytes(alert.getBytes(UTF_8));
  }
}
