package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.invariant.InvariantChecker;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.truth.Values;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two coordinators, and sites a and b with 20 sources each. Source a0 holds 200 and the others 100.
 * Each scenario starts half a second after a beat, and is over before the next.
 */
class EstimatesTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long MOMENT_US = 150_000;
  private static final int SITE_SIZE = 20;

  /** This source is not among the nine that stand for their zone's common move. */
  private static final String UNSAMPLED = "b1";

  private final World world = new World(1);
  private final Truth truth = Truth.of(world);
  private final Writes writes = new Writes(world);
  private final Map<String, SourceHost> sources = new HashMap<>();
  private final Map<String, Values.Series> series = new HashMap<>();

  /** By query, each coordinator's latest estimate since its latest answer. */
  private final Map<String, Map<Host, Double>> estimates = new HashMap<>();

  private final List<Notice> notices = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();

  /** By source, the rule that it was last ordered. */
  private final Map<String, MoveRule> rules = new HashMap<>();

  private final Set<String> unwatched = new HashSet<>();

  @BeforeEach
  void settle() {
    world.network().tap(new FilterTap());
    for (int i = 0; i < 2; i++) {
      world.addCoordinator(1_000, Allocator.PRICED, this::listenTo).start();
    }
    submit(new Command.DeclareMetric(new Metric("load", "", 0, 10_000, 0.1)));
    setBudget(30);
    List.of("a", "b").forEach(this::addSite);
    set("a0", 200);
    passBeats(4);
    put("max", "max(load) within 5");
    put("min", "min(load) within 5");
    put("sum", "sum(load) within 2%");
    put("avg", "avg(load) by (site) within 2%");
    put("private", "max(load) within 5 without estimates");
    passBeats(12);
  }

  @Test
  void aMaxFollowsASpikeUpAndBackToTheRunnerUp() {
    set("b3", 500);
    expect("max", 500);

    set("b3", 100);
    expect("max", 200);
  }

  @Test
  void aCoordinatorOfALargeClusterFollowsAMaxThatItHasOnlyJustBeenAskedFor() {
    for (int i = 0; i < 6; i++) {
      world.addCoordinator(1_000, Allocator.PRICED, this::listenTo).start();
    }
    passBeats(4);
    put("new", "max(load{site=~\"a|b\"}) within 5");
    passBeats(12);
    set("a0", 300);
    passBeats(1);
    CoordinatorHost asked = world.coordinators().get(7);
    asked.request(coordinatorApi -> coordinatorApi.keepAnswering(Set.of("new")));
    passBeats(3);

    set("b3", 500);
    pass(MOMENT_US);
    set("b3", 100);
    pass(2 * MOMENT_US);

    assertThat(requireNonNull(estimates.get("new")).get(asked)).isCloseTo(300, within(5.0));
  }

  @Test
  void aZoneThatHasMovedAwayNoLongerHoldsUpItsOldOwnersPartOfAMax() {
    List<String> sites = List.of("a", "b", "c", "d", "e", "f");
    sites.subList(2, sites.size()).forEach(this::addSite);
    passBeats(12);
    sites.forEach(site -> set(site + 3, 900));
    passBeats(1);
    world.addCoordinator(1_000, Allocator.PRICED, this::listenTo).start();
    passBeats(20);
    sites.forEach(site -> set(site + 3, 100));
    passBeats(12);

    for (String site : sites) {
      set(site + 4, 500);
      pass(MOMENT_US);
      assertThat(requireNonNull(estimates.get("max")).values()).containsOnly(500.0).hasSize(3);
      set(site + 4, 100);
      passBeats(1);
    }
  }

  @Test
  void aMinFollowsADip() {
    set("a7", 40);
    expect("min", 40);
  }

  @Test
  void aSumAddsUpTheLargeMovesOfEveryZone() {
    set("a3", 400);
    set("b3", 300);
    expect("sum", 4_600);
  }

  @Test
  void aGroupOfAnAverageFollowsItsOwnMembers() {
    set("b3", 300);
    expect("avg{site=b}", 110);
    assertThat(estimates.get("avg{site=a}")).isNullOrEmpty();
  }

  @Test
  void aMoveThatIsTooSmallForAnyOneSourceToSendIsInferredForItsZone() {
    IntStream.range(0, SITE_SIZE).forEach(i -> set("b" + i, 110));
    expect("sum", 4_300);
  }

  @Test
  void aZoneWhoseSourcesAllKeepMovingIsPausedAndItsSumIsStillFollowed() {

    surgeInSixSteps();

    assertThat(moves).filteredOn(move -> !move.isAlarm()).hasSizeLessThan(5 * SITE_SIZE);
    assertThat(requireNonNull(estimates.get("sum")).values())
        .isNotEmpty()
        .allMatch(sum -> sum > 9_000);
  }

  @Test
  void aRelayWithoutAPlanPausesEachSourceThatMoves() {
    world.coordinators().forEach(Host::kill);
    pass(MOMENT_US);

    surgeInSixSteps();

    assertThat(moves).filteredOn(move -> !move.isAlarm()).hasSize(SITE_SIZE);
  }

  @Test
  void aQueryCanOptOut() {
    set("b3", 500);
    expect("max", 500);
    assertThat(estimates.get("private")).isNullOrEmpty();
  }

  @Test
  void thereAreNoneOfAQueryUntilItIsWatched() {
    unwatched.add("max");
    passBeats(1);
    set("b3", 500);
    expect("sum", 4_500);
    assertThat(estimates.get("max")).isNullOrEmpty();

    unwatched.clear();
    passBeats(1);
    set("b3", 900);
    expect("max", 900);
  }

  @Test
  void aQueryThatIsPutLaterIsFollowedToo() {
    put("later", "min(load{site=\"b\"}) within 5");
    passBeats(12);

    set("b7", 40);
    expect("later", 40);
  }

  @Test
  void thereAreNoneWhileAMemberIsMissing() {
    requireNonNull(sources.get("a5")).kill();
    passBeats(2);

    set("b3", 300);

    expect("avg{site=b}", 110);
    assertThat(estimates.get("sum")).isNullOrEmpty();
  }

  @Test
  void aBudgetOfNothingTurnsThemOff() {
    setBudget(0);
    passBeats(4);

    set("b3", 500);
    pass(MOMENT_US);

    assertThat(estimates.values()).allMatch(Map::isEmpty);
  }

  @Test
  void aSpikeMakesANoticeWithNoBudgetForEstimates() {
    setBudget(0);
    passBeats(8);

    spike("b3", 211);

    assertThat(notices).extracting(Notice::query).containsOnly("max", "private").hasSize(4);
    assertThat(moves).extracting(Move::value).containsExactly(211.0);
  }

  @Test
  void aQueryWithoutEstimatesGetsNoticesAndCostsNoOtherMove() {
    List.of("max", "min", "sum", "avg").forEach(id -> submit(new Command.DeleteQuery(id)));
    passBeats(8);

    spike("b3", 190);
    spike("b4", 500);

    assertThat(notices).extracting(Notice::source).containsExactly("b4", "b4");
    assertThat(moves).extracting(Move::value).containsExactly(500.0);
  }

  @Test
  void aSpikeInAZoneThatIsPausedMakesANotice() {
    for (int step = 0; step < 6; step++) {
      for (int i = 0; i < SITE_SIZE; i++) {
        set("b" + i, step % 2 == 0 ? 180 : 100);
      }
      pass(MOMENT_US / 3);
    }
    moves.clear();

    spike(UNSAMPLED, 500);

    assertThat(moves).as("its end is held back").extracting(Move::value).containsExactly(500.0);
    assertThat(notices).extracting(Notice::value).contains(500.0);
  }

  @Test
  void aSourcesIntervalWidensWhileItIsNoisyAndNarrowsOnceItIsQuiet() {
    double atFirst = deadbandOf(UNSAMPLED);
    double quietAtFirst = deadbandOf("a1");

    for (int beat = 0; beat < 16; beat++) {
      set(UNSAMPLED, beat % 2 == 0 ? 180 : 100);
      passBeats(1);
    }
    assertThat(deadbandOf(UNSAMPLED)).isGreaterThan(3 * atFirst);
    assertThat(deadbandOf("a1")).as("a quiet one's").isEqualTo(quietAtFirst);
    moves.clear();
    spike(UNSAMPLED, 140);
    assertThat(moves).isEmpty();

    passBeats(50);
    spike(UNSAMPLED, 140);
    assertThat(moves).extracting(Move::value).containsExactly(140.0, 100.0);
  }

  @Test
  void aSourceInTwoQueriesKeepsOneIntervalThatMeetsBoth() {
    put("tight", "sum(load{site=\"b\"}) within 4");
    put("near", "max(load{site=\"b\"}) within 1");
    passBeats(12);

    // This rise is inside the sum's half-width of 2, so only the max needs it.
    set(UNSAMPLED, 101.7);
    expect("near", 101.7);
    set(UNSAMPLED, 100);
    passBeats(1);

    // This fall is under the max's threshold, so only the sum needs it.
    set(UNSAMPLED, 95);
    pass(MOMENT_US);
    assertThat(requireNonNull(estimates.get("tight")).values())
        .hasSize(2)
        .allSatisfy(estimate -> assertThat(estimate).isCloseTo(1_995, within(1.0)));
    assertThat(moves).extracting(Move::value).containsExactly(101.7, 100.0, 95.0);
  }

  private double deadbandOf(String source) {
    return requireNonNull(rules.get(source)).deadband();
  }

  private void spike(String source, double value) {
    set(source, value);
    pass(1_000);
    set(source, 100);
    pass(MOMENT_US);
  }

  private void expect(String query, double value) {
    pass(MOMENT_US);
    assertThat(requireNonNull(estimates.get(query)).values())
        .hasSize(2)
        .allSatisfy(estimate -> assertThat(estimate).isCloseTo(value, within(value / 100)));
  }

  /** Takes site b's sources from 100 to 400. */
  private void surgeInSixSteps() {
    moves.clear();
    for (int value = 150; value <= 400; value += 50) {
      for (int i = 0; i < SITE_SIZE; i++) {
        set("b" + i, value);
      }
      pass(MOMENT_US);
    }
  }

  private void addSite(String site) {
    RelayHost relay = world.addRelay(site, OptionalLong.empty());
    relay.start();
    for (int i = 0; i < SITE_SIZE; i++) {
      String id = site + i;
      SourceConfig config =
          SourceConfig.builder(id)
              .label("site", site)
              .gauges("load")
              .relay(relay.address())
              .build();
      SourceHost source = world.addSource(id, config);
      sources.put(id, source);
      series.put(id, truth.values().open(id, world.timeline().nowUs()));
      source.start();
      set(id, 100);
    }
  }

  private void set(String source, double value) {
    requireNonNull(series.get(source)).add("load", world.timeline().nowUs(), value);
    requireNonNull(sources.get(source)).set(0, value);
  }

  private void setBudget(double budget) {
    submit(new Command.Configure(new Settings(Timetable.DEFAULT, 0, budget)));
  }

  private void put(String id, String query) {
    submit(new Command.PutQuery(id, Query.parse(query)));
  }

  private void submit(Command command) {
    writes.submit(command, outcome -> {});
  }

  private void passBeats(int beats) {
    long beatUs = Timetable.DEFAULT.beatAtOrBefore(world.timeline().nowUs());
    world.timeline().runUntil(beatUs + beats * BEAT_US + 500_000);
  }

  private void pass(long us) {
    world.timeline().runUntil(world.timeline().nowUs() + us);
  }

  private AnswerListener listenTo(CoordinatorHost host) {
    InvariantChecker checker = new InvariantChecker(truth, host);
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> answers) {
        checker.onAnswers(answers);
        for (Answer answer : answers) {
          estimates.forEach(
              (name, byHost) -> {
                if (name.startsWith(answer.query())) {
                  byHost.remove(host);
                }
              });
        }
      }

      @Override
      public boolean wantsEstimates(String query) {
        return !unwatched.contains(query);
      }

      @Override
      public void onEstimates(List<Estimate> news) {
        checker.onEstimates(news);
        for (Estimate estimate : news) {
          String name = estimate.query() + (estimate.labels().isEmpty() ? "" : estimate.labels());
          estimates.computeIfAbsent(name, none -> new HashMap<>()).put(host, estimate.value());
        }
      }

      @Override
      public void onNotice(Notice notice) {
        checker.onNotice(notice);
        notices.add(notice);
      }

      @Override
      public void onDeleted(String query) {}
    };
  }

  private final class FilterTap implements Wiretap {
    @Override
    public void onSent(Host from, Host to, MessageCodec.Message message) {
      if (message instanceof Move move) {
        moves.add(move);
      } else if (message instanceof Order order && !order.rules().isEmpty()) {
        rules.put(order.source(), order.rules().get(0));
      }
    }
  }
}
