package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.ServerRanking;
import io.leeway.protocol.datagram.Names;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the servers behind a firing alert. An aggregate does not say who they are, so a ranking of
 * them is registered as an ordinary query, for as long as the alert fires. Every coordinator asks
 * for the same one, and a quiet alert costs nothing.
 */
final class ServerRankings {
  /** Limits the queries that are added when many alerts fire at once. */
  private static final int MAX_RANKINGS = 20;

  /** Twice what a ranking lists, which leaves room for servers at fault that have gone missing. */
  private static final int MAX_SERVERS_NAMED = 20;

  /** How long a ranking outlives its alert, and the wait before a refused one is put again. */
  private static final Duration PAUSE = Duration.ofMinutes(1);

  private final Map<String, Instant> neededAt = new HashMap<>();
  private final Map<String, Instant> putAt = new HashMap<>();

  /** Whether a change would replace a user's query, from before the rankings' ids were reserved. */
  static boolean harmsUser(Command change, Map<String, StandingQuery> queries) {
    StandingQuery old = change instanceof Command.PutQuery put ? queries.get(put.id()) : null;
    return old != null && !old.isAlertRanking();
  }

  /** Null unless it has one. One that was put for a former question ranks other servers. */
  static AlertSnapshot.@Nullable Entry rankingOf(StandingQuery alert, AlertSnapshot snapshot) {
    AlertSnapshot.Entry ranking = snapshot.rankings().get(idOf(alert));
    if (ranking == null || ranking.query().revision() > alert.revision()) {
      return ranking;
    }
    return ServerRanking.of(alert.query())
            .filter(wanted -> wanted.toString().equals(ranking.query().query().toString()))
            .isPresent()
        ? ranking
        : null;
  }

  /** The writes that give each firing alert its ranking, and remove those no longer needed. */
  List<Command> changes(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    putAt.values().removeIf(at -> at.plus(PAUSE).isBefore(now));
    neededAt.keySet().retainAll(snapshot.rankings().keySet());
    List<Command> changes = new ArrayList<>();
    for (AlertSnapshot.Entry alert : snapshot.alerts().values()) {
      if (alert.answer().result().alert() == AlertState.FIRING) {
        String id = idOf(alert.query());
        if (rankingOf(alert.query(), snapshot) != null) {
          neededAt.put(id, now);
        }
        putIfNeeded(id, alert.query(), snapshot).ifPresent(changes::add);
      }
    }
    for (String id : snapshot.rankings().keySet()) {
      if (neededAt.computeIfAbsent(id, unused -> now).plus(PAUSE).isBefore(now)) {
        neededAt.remove(id);
        changes.add(new Command.DeleteQuery(id));
      }
    }
    return snapshot.problem() == null ? changes : List.of();
  }

  /**
   * The worst first, and none until the ranking has an answer. If some are beyond the threshold by
   * themselves, the others are left out. A server that was named before and is now missing comes
   * last, since nothing shows that it is no longer at fault.
   */
  static List<String> serversOf(
      StandingQuery alert, Answer.Group group, AlertSnapshot snapshot, List<String> namedBefore) {
    String server = group.labels().get(Schema.INSTANCE);
    if (server != null) {
      return List.of(server);
    }
    AlertSnapshot.Entry ranking = rankingOf(alert, snapshot);
    Optional<Result> ranked =
        ranking == null ? Optional.empty() : resultFor(group, ranking.answer());
    boolean namesOnlyTheFirst = ServerRanking.namesOnlyTheFirst(alert.query());
    List<Ranked> leaders =
        ranked.stream()
            .flatMap(result -> result.ranking().stream())
            .filter(leader -> ServerRanking.isAtFault(alert.query(), leader.range()))
            .filter(leader -> leader.bestRank() == 1 || !namesOnlyTheFirst)
            .toList();
    List<Ranked> beyond =
        leaders.stream()
            .filter(leader -> ServerRanking.mayPassAlone(alert.query(), leader.range()))
            .toList();
    Stream<String> heard =
        (beyond.isEmpty() ? leaders : beyond).stream().map(ServerRankings::serverOf);
    // The two answers may be of different beats, and a ranking without a value has heard nobody.
    Predicate<String> isUnheard =
        named ->
            lacks(group.result(), named)
                || ranked
                    .map(result -> result.range() == null || lacks(result, named))
                    .orElse(false);
    return Stream.concat(heard, namedBefore.stream().filter(isUnheard))
        .distinct()
        .limit(MAX_SERVERS_NAMED)
        .toList();
  }

  private static boolean lacks(Result result, String server) {
    return result.coverage().missing().mayInclude(server);
  }

  private Optional<Command> putIfNeeded(String id, StandingQuery alert, AlertSnapshot snapshot) {
    AlertSnapshot.Entry registered = snapshot.rankings().get(id);
    boolean isCurrent = registered != null && registered.query().revision() > alert.revision();
    if (isCurrent
        || putAt.containsKey(id)
        || Math.max(snapshot.rankings().size(), putAt.size()) >= MAX_RANKINGS) {
      return Optional.empty();
    }
    // A ranking cannot be made for groups of series, and a refused one would take another's place.
    if (alert.query().expression().by().stream().anyMatch(snapshot.roster()::lacksLabel)) {
      return Optional.empty();
    }
    Optional<Query> ranking = ServerRanking.of(alert.query());
    ranking.ifPresent(unused -> putAt.put(id, snapshot.now()));
    return ranking.map(
        query -> new Command.PutQuery(id, query, StandingQuery.RANKING_OWNER, Metadata.NONE));
  }

  private static Optional<Result> resultFor(Answer.Group group, Answer ranking) {
    if (ranking.groups().isEmpty()) {
      return Optional.of(ranking.result());
    }
    return ranking.groups().stream()
        .filter(ranked -> ranked.labels().equals(group.labels()))
        .map(Answer.Group::result)
        .findFirst();
  }

  private static String serverOf(Ranked ranked) {
    return ranked.labels().getOrDefault(Schema.INSTANCE, ranked.source());
  }

  private static String idOf(StandingQuery alert) {
    byte[] id = (StandingQuery.RANKING_PREFIX + alert.id()).getBytes(UTF_8);
    return StandingQuery.RANKING_PREFIX
        + (id.length <= Names.MAX_LENGTH ? alert.id() : UUID.nameUUIDFromBytes(id));
  }
}
