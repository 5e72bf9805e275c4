package io.leeway.simulation.scenario;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.scenario.ServiceFleet.Server;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges tolerances, {@code absent} and pages by the manual's rule and what was done to a {@link
 * ServiceFleet}. At every beat, nothing may be usable or clear that the rule forbids. Once the
 * fleet has settled, all that the rule grants must be.
 */
final class TrueTolerances {
  private static final int EVENTS = 14;

  /** This outlasts a restart, a window and the wait for a new query's first reports. */
  private static final int BEATS_TO_SETTLE = 24;

  private static final Map<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "total", "sum(min_over_time(req[15s])) within 1 %s",
              "queue", "sum(req{app='queue'}) within 1 %s",
              "apps", "sum by (app) (req) within 1 %s",
              "pods", "sum by (pod) (req) within 1 %s",
              "least", "min(sum by (app) (req)) within 1 %s",
              "idle", "sum by (app) (req) < 50 %s allow no series",
              "lagging", "lag > 5 %s allow no series",
              "gone", "absent(lag) %s allow no series"));

  /** What the rule says of a value, where it is not known whether a new server counts yet. */
  private record Ruling(boolean isAllowed, boolean isOwed) {
    Ruling and(Ruling other) {
      return new Ruling(isAllowed && other.isAllowed, isOwed && other.isOwed);
    }
  }

  private final long seed;
  private final Random random;
  private final ServiceFleet fleet;
  private final int toleratedCount;
  private final int toleratedPercent;
  private final List<String> story = new ArrayList<>();

  /** The servers that had a page at the last beat. */
  private Set<String> paged = Set.of();

  private boolean isSettled;

  TrueTolerances(long seed) {
    this.seed = seed;
    this.random = new Random(new Random(seed).nextLong());
    this.fleet = new ServiceFleet(random);
    this.toleratedCount = random.nextInt(3);
    this.toleratedPercent = 10 * (1 + random.nextInt(5));
  }

  void run() {
    IntStream.range(0, random.nextInt(3)).forEach(early -> story.add(fleet.stopOne()));
    fleet.cluster.runBeats(ServiceFleet.BEATS_TO_ENROL);
    String tolerance = "tolerate %d%% or %d missing".formatted(toleratedPercent, toleratedCount);
    story.add("put the queries with " + tolerance);
    QUERIES.forEach(
        (id, text) ->
            fleet.submit(new Command.PutQuery(id, Query.parse(text.formatted(tolerance)))));
    watch(0, BEATS_TO_SETTLE);
    for (int event = 0; event < EVENTS; event++) {
      int beatsToCount = causeEvent();
      watch(beatsToCount, random.nextInt(3) == 0 ? 5 : BEATS_TO_SETTLE);
    }
  }

  /** Returns for how many beats answers may still go by the roster that the event has changed. */
  private int causeEvent() {
    int kind = random.nextInt(14);
    story.add(
        switch (kind) {
          case 0, 1, 2 -> fleet.stopOne();
          case 3 -> fleet.reviveOne();
          case 4, 5 -> fleet.toggleLag();
          case 6, 7 -> fleet.restart();
          case 8, 9 -> fleet.interrupt();
          case 10 -> fleet.retireOne();
          case 11 -> fleet.toggleMaintenance();
          default -> fleet.deploy();
        });
    return kind >= 10 ? 2 : 0;
  }

  private void watch(int unjudgedBeats, int beats) {
    long fromUs = fleet.cluster.world.timeline().nowUs();
    for (int beat = 1; beat <= beats; beat++) {
      if (beat == unjudgedBeats + 1) {
        fromUs = fleet.cluster.world.timeline().nowUs();
      }
      fleet.runBeat();
      isSettled = beat == BEATS_TO_SETTLE;
      if (beat > unjudgedBeats) {
        judgeAnswersAfter(fromUs);
      }
      judgePages();
    }
    story.add(beats + " beats");
  }

  private void judgeAnswersAfter(long fromUs) {
    for (CoordinatorHost host : fleet.cluster.world.coordinators()) {
      if (!host.isAlive()) {
        continue;
      }
      for (String id : host.coordinatorApi().catalog().queries().keySet()) {
        Answer answer = QUERIES.containsKey(id) ? fleet.cluster.latestAt(host, id) : null;
        if (answer != null && (isSettled || answer.timestampUs() > fromUs)) {
          judge(answer);
        }
      }
    }
  }

  private void judge(Answer answer) {
    Result whole = answer.result();
    Ruling ofRequests = amongHolders(answer, Server::hasRequests);
    Ruling ofLag = amongHolders(answer, Server::hasLag);
    Ruling ofEveryApp =
        ServiceFleet.APPS.stream().map(app -> inGroup(answer, app)).reduce(ofRequests, Ruling::and);
    boolean hasRequests = any(Server::hasRequests);
    switch (answer.query()) {
      case "total" -> judgeValue(answer, whole, ofRequests, sumOf(answer, Server::hasRequests));
      case "queue" ->
          judgeValue(
              answer,
              whole,
              ofRequests.and(inGroup(answer, "queue")),
              sumOf(answer, runs("queue")));
      case "pods" -> judgeClaim(answer, whole.actOn() != null, ofRequests, hasRequests);
      case "apps" -> {
        judgeClaim(answer, whole.actOn() != null, ofEveryApp, hasRequests);
        for (String app : ServiceFleet.APPS) {
          Ruling ruling = ofRequests.and(inGroup(answer, app));
          judgeValue(answer, groupOf(answer, app), ruling, sumOf(answer, runs(app)));
        }
      }
      case "least" -> judgeLeast(answer, ofRequests, ofEveryApp);
      case "idle" -> judgeClaim(answer, whole.alert() == AlertState.CLEAR, ofEveryApp, true);
      case "lagging" -> judgeClaim(answer, whole.alert() == AlertState.CLEAR, ofLag, !mayLag());
      case "gone" -> judgeAbsence(answer);
      default -> throw new IllegalArgumentException(answer.query());
    }
  }

  /** No tolerance clears an alert on each series over an exporter that stays down. */
  private boolean mayLag() {
    return any(server -> server.isLagging || (server.hasLag() && !server.isUp && !server.isKilled));
  }

  /** The smallest sum may be usable beside an app that lacks too many, if that changes nothing. */
  private void judgeLeast(Answer answer, Ruling ofHolders, Ruling ofEveryApp) {
    int ifGone = Integer.MAX_VALUE;
    int asLastReported = Integer.MAX_VALUE;
    for (String app : ServiceFleet.APPS) {
      int reported = sumOf(answer, runs(app));
      boolean isShort = !inGroup(answer, app).isAllowed();
      int lost = isShort ? count(runs(app).and(missingFrom(answer)).and(Server::isKnown)) : 0;
      if (reported > 0 || isShort) {
        ifGone = Math.min(ifGone, reported);
        asLastReported = Math.min(asLastReported, reported + ServiceFleet.REQUESTS * lost);
      }
    }
    boolean isAllowed = ofHolders.isAllowed() && ifGone == asLastReported;
    judgeValue(
        answer,
        answer.result(),
        new Ruling(isAllowed, ofEveryApp.isOwed()),
        ifGone == Integer.MAX_VALUE ? 0 : ifGone);
  }

  /** The series is absent only if no server has it, whether that is down or in maintenance. */
  private void judgeAbsence(Answer answer) {
    boolean isAbsent = fleet.servers.stream().noneMatch(Server::hasLag);
    Ruling ruling = new Ruling(isAbsent, isAbsent && amongHolders(answer, it -> false).isOwed());
    judgeClaim(answer, answer.result().alert() == AlertState.FIRING, ruling, true);
  }

  private void judgePages() {
    Set<String> open =
        fleet.cluster.activePages("lagging").stream()
            .map(page -> page.group().getOrDefault("instance", ""))
            .collect(Collectors.toCollection(HashSet::new));
    for (Server server : fleet.servers) {
      boolean isAtFault = server.isLagging && !server.isResting;
      boolean isOpen = open.contains(server.id);
      require(
          isOpen || !isAtFault || !paged.contains(server.id),
          "the page of %s ended while it was at fault",
          server.id);
      require(
          !isSettled || !(server.isUp || server.isResting) || isOpen == isAtFault,
          "%s is %s at fault, and has %s page",
          server.id,
          isAtFault ? "now" : "not",
          isOpen ? "a" : "no");
    }
    open.removeIf(id -> !any(server -> server.id.equals(id) && server.isLagging));
    paged = open;
  }

  /** A sum of 0 stands for no series, which no answer owes a value for. */
  private void judgeValue(Answer answer, @Nullable Result result, Ruling ruling, int sum) {
    Basis basis = result == null ? null : result.actOn();
    judgeClaim(answer, basis != null, ruling, sum > 0);
    if (result != null && basis != null) {
      Range range = basis == Basis.ALL ? result.range() : result.reported();
      require(
          range != null && range.lo() <= sum && sum <= range.hi(),
          "the servers that reported have %d, but %s",
          sum,
          answer);
    }
  }

  private void judgeClaim(Answer answer, boolean isMade, Ruling ruling, boolean isTrue) {
    require(!isMade || ruling.isAllowed(), "the rule forbids %s", answer);
    require(
        isMade || !isSettled || !isTrue || !ruling.isOwed(),
        "the rule grants more than %s",
        answer);
  }

  private Ruling amongHolders(Answer answer, Predicate<Server> holds) {
    Predicate<Server> missing = missingFrom(answer);
    boolean areMembersWithin =
        allows(count(missing.and(holds.or(server -> server.isKilled))), count(any -> true));
    int surelyMissing = count(holds.and(missing).and(Server::isKnown));
    int down = count(holds.and(server -> !server.isUp));
    return new Ruling(
        areMembersWithin && spares(surelyMissing, count(holds)),
        allows(count(server -> !server.isUp), count(any -> true)) && spares(down, count(holds)));
  }

  private Ruling inGroup(Answer answer, String app) {
    int reporting = count(runs(app).and(missingFrom(answer).negate()));
    int remembered = count(runs(app).and(missingFrom(answer)).and(Server::isKnown));
    int down = count(runs(app).and(server -> !server.isUp));
    // A newer missing server of the app may count too, which can only forbid more.
    return new Ruling(spares(remembered, remembered + reporting), spares(down, count(runs(app))));
  }

  private boolean spares(int missing, int all) {
    return missing == 0 || (missing < all && allows(missing, all));
  }

  private boolean allows(int missing, int all) {
    return missing <= toleratedCount || 100 * missing <= toleratedPercent * all;
  }

  private int sumOf(Answer answer, Predicate<Server> holds) {
    return ServiceFleet.REQUESTS * count(holds.and(missingFrom(answer).negate()));
  }

  /** A server that is up may be warming up or unheard, which the answer must then admit. */
  private static Predicate<Server> missingFrom(Answer answer) {
    return server -> !server.isUp || answer.missingSources().contains(server.id);
  }

  private static Predicate<Server> runs(String app) {
    return server -> server.app.equals(app);
  }

  private static @Nullable Result groupOf(Answer answer, String app) {
    return answer.groups().stream()
        .filter(group -> app.equals(group.labels().get("app")))
        .map(Answer.Group::result)
        .findAny()
        .orElse(null);
  }

  private boolean any(Predicate<Server> test) {
    return count(test) > 0;
  }

  /** Counts members, which servers in maintenance are not. */
  private int count(Predicate<Server> test) {
    return (int) fleet.servers.stream().filter(server -> !server.isResting).filter(test).count();
  }

  private void require(boolean holds, String complaint, Object... subjects) {
    if (!holds) {
      throw new Violation(
          this, "seed %d: %s: %s".formatted(seed, story, complaint.formatted(subjects)));
    }
  }
}
