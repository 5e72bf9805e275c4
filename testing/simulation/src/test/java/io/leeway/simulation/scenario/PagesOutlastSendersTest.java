package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.protocol.expression.Unknown;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A page stays open when the sender at fault dies, and its agent then forgets it. */
class PagesOutlastSendersTest {
  private static final int SILENT_BEATS = 6;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost worker = fleet.addServer("worker", "ams");
  private final SourceHost other = fleet.addServer("other", "fra");

  /** What the worker's living senders push, by their queues. */
  private final Map<String, Double> pushed = new TreeMap<>(Map.of("a", 5.0, "b", 5.0));

  private Feed feed = newFeed();

  /** The labels that all the worker's series have. */
  private Labels ofWorker = Labels.NONE;

  /** The series that the other server is pushed, which are all well. */
  private final List<Labels> pushedByOther = new ArrayList<>();

  private final List<Feed> feedsOfOthers = new ArrayList<>(List.of(newFeedOf(other)));
  private boolean areOthersUnknown;

  PagesOutlastSendersTest() {
    fleet.show(other, "depth", "queue", Map.of("a", 5.0));
  }

  static List<String> rules() {
    return List.of(
        "depth > 100",
        "max(depth) > 100",
        "max(depth) > 100 tolerate 1 missing",
        "max(depth) > 100 for 4s tolerate 1 missing",
        "min(-depth) < -100",
        "sum(depth) > 100",
        "avg(depth) > 100",
        "count(depth > 100) > 0",
        "quantile(1, depth) > 100",
        "topk(1, depth) > 100",
        "sum by (queue) (depth) > 100 tolerate 1 missing",
        "sum by (site) (depth) > 100",
        "sum by (instance) (depth) > 100",
        "sum(depth{queue='a'}) > 100",
        "sum(max by (instance) (depth)) > 100",
        "sum(depth{queue='a'}) / sum(depth{queue='b'}) > 20",
        "max(depth) > 100 or min(depth) < 0",
        "depth > 100 and on () hour() >= 0 tolerate 1 missing");
  }

  @ParameterizedTest
  @MethodSource("rules")
  void aPageOutlastsTheSenderAtFaultAndEndsWhenThatIsBackAndWell(String rule) {
    pageFor(rule);
    die("a");
    run(10);
    assertThat(pages()).hasSize(1);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.UNKNOWN);

    pushed.put("a", 5.0);
    run(6);
    assertThat(pages()).isEmpty();
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  @ExpectedToFail("Bug 5261: only an alert's own terms are asked for their forgotten senders")
  void soDoesThePageOfAWindowOverAnswers() {
    pageFor("max_over_time(max(depth)[4s:2s]) > 100 tolerate 1 missing allow partial windows");
    die("a");
    run(10);

    assertThat(pages()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("rules")
  void aSenderThatWasWellHoldsNoPage(String rule) {
    pushed.put("c", 5.0);
    pageFor(rule);
    die("c");
    run(6);
    pushed.put("a", 5.0);
    run(4);

    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("rules")
  void thePageOutlastsTheCoordinatorsAndEndsAtAnOperatorsWord(String rule) {
    pageFor(rule);
    die("a");
    run(3);
    fleet.world.coordinators().forEach(CoordinatorHost::kill);
    fleet.world.coordinators().forEach(CoordinatorHost::start);
    run(14);
    assertThat(pages()).hasSize(1);

    assertThat(forgetSenders()).containsExactly(true);
    run(6);
    assertThat(pages()).isEmpty();
  }

  @Test
  void anOperatorsWordThatIsHeldUpOnItsWayToTheAgentEndsNoPage() {
    pageFor("depth > 100");
    die("a");
    run(SILENT_BEATS);
    Runnable heal =
        fleet
            .world
            .network()
            .impair((from, to) -> to.equals(worker), Conditions.delayed(8_000_000, 0));
    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    int zone = requireNonNull(api.catalog().rosters().zoneOf("worker")).number();

    api.dropSilentSenders("worker", zone, isDone -> {});
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 50_000);
    heal.run();
    run(12);

    assertThat(pages()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("rules")
  void thePageOutlastsTheAgentIfThatKnowsItsEarlierSenders(String rule) {
    fleet.show(other, "depth", "queue", Map.of("a", 5.0, "b", 5.0));
    pageFor(rule);
    restartWithoutSenders();
    beUnknownForAWhile();
    run(10);
    assertThat(pages()).hasSize(1);

    pushed.putAll(Map.of("a", 5.0, "b", 5.0));
    run(6);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aPageThatNamesNobodyOutlastsARebootThatItsSenderDoesNot() {
    pageFor("sum by (queue) (depth) > 100");
    restartWithoutSenders();
    run(16);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void aPageThatNamesNobodyOutlastsASilenceThatNoCoordinatorSaw() {
    pageFor("sum by (queue) (depth) > 100");
    fleet.world.coordinators().forEach(CoordinatorHost::kill);
    die("a");
    run(2);
    fleet.world.coordinators().forEach(CoordinatorHost::start);
    run(20);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void serversWhoseHealthySendersHaveEndedDoNotCrowdOutTheOneThatHoldsThePage() {
    List<Feed> bystanders =
        IntStream.range(0, 6).mapToObj(n -> newFeedOf(fleet.addServer("b" + n, "fra"))).toList();
    feedsOfOthers.addAll(bystanders);
    pushedByOther.add(Labels.of("queue", "c"));
    pageFor("max(depth) > 100");
    feedsOfOthers.forEach(it -> it.noteForgotten(Set.of("depth"), 1, Long.MIN_VALUE));
    pushedByOther.clear();
    areOthersUnknown = true;
    die("a");
    areOthersUnknown = false;
    run(12);

    assertThat(pages()).extracting(Page::servers).containsExactly(List.of("worker"));
  }

  @Test
  void aPageOfAGroupThatBorrowsSeriesOutlastsItsSender() {
    SourceHost labelled = fleet.addServer("labelled", "ams", config -> config.label("queue", "a"));
    fleet.show(labelled, "depth", "shard", Map.of("0", 5.0));
    pageFor("sum by (queue) (depth) > 100");
    die("a");
    run(10);
    assertThat(pages()).hasSize(1);

    pushed.put("a", 5.0);
    run(6);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aSenderThatWasWellOrOfAnotherGroupHoldsNoPageOfAGroupThatBorrowsSeries() {
    SourceHost labelled = fleet.addServer("labelled", "ams", config -> config.label("queue", "a"));
    fleet.show(labelled, "depth", "shard", Map.of("0", 500.0));
    pushed.put("b", 500.0);
    fleet.put("q", "sum by (queue) (depth) > 100");
    run(8);
    pushed.remove("b");
    die("a");
    fleet.show(labelled, "depth", "shard", Map.of("0", 5.0));
    run(6);

    assertThat(pages()).extracting(page -> page.group().get("queue")).containsExactly("b");
  }

  @Test
  void aPageThatNamesNobodyOutlastsAnUnseenSilenceAmongThousandsOfSenders() {
    for (int number = 0; number < 2_000; number++) {
      SourceHost server = fleet.addServer("b" + number, "fra");
      Feed lasting = server.source().series().addFeed(FeedConfig.of(Duration.ofHours(1)));
      lasting.takeFromSenders("");
      lasting.publish(new Scrape.Builder(any -> true).add("depth", Labels.NONE, 5).build(), 0);
    }
    run(4);
    feedsOfOthers.add(0, newFeedOf(fleet.addServer("last", "fra")));
    feedsOfOthers.remove(1).close();
    pushedByOther.add(Labels.of("queue", "z"));
    run(4);
    fleet.put("q", "sum by (queue) (depth{queue='z'}) > 1");
    fleet.show(other, "depth", "queue", Map.of("z", 0.0));
    run(4);
    fleet.world.coordinators().forEach(CoordinatorHost::kill);
    feedsOfOthers.get(0).noteForgotten(Set.of("depth"), 1, Long.MIN_VALUE);
    pushedByOther.set(0, Labels.of("queue", "y"));
    run(2);
    fleet.world.coordinators().forEach(CoordinatorHost::start);
    run(12);

    assertThat(pages()).extracting(Page::servers).containsExactly(List.of("last"));
  }

  @Test
  void aNewerSeriesSucceedsTheSender() {
    pageFor("max(depth) > 100");
    die("a");
    run(6);
    assertThat(pages()).extracting(Page::servers).containsExactly(List.of("worker"));

    pushed.put("new", 5.0);
    run(4);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aNewerSeriesOnAnotherServerSucceedsTheSender() {
    pageFor("max(depth) > 100");
    pushedByOther.add(Labels.of("queue", "new"));
    die("a");
    run(16);

    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depth > 100",
        "sum(depth) > 100",
        "avg by (queue) (depth) > 100",
        "max by (pod) (depth) > 100 tolerate 1 missing"
      })
  void onlyOneMoreSenderOfItsGroupSucceedsAPod(String rule) {
    ofWorker = Labels.of("pod", "p1");
    pushedByOther.add(Labels.of("queue", "a", "pod", "p2"));
    pageFor(rule);
    pushed.remove("b");
    pushedByOther.set(0, Labels.of("queue", "a", "pod", "p3"));
    pushedByOther.add(Labels.of("queue", "b", "pod", "p3"));
    die("a");
    run(20);
    assertThat(pages()).hasSize(1);

    pushedByOther.add(Labels.of("queue", "a", "pod", "p4"));
    run(30);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aRollingDeployThatStartsEachPodBeforeItStopsTheLastSucceedsNobody() {
    pushedByOther.add(Labels.of("queue", "a", "pod", "p0"));
    pageFor("sum by (queue) (depth) > 100");
    die("a");
    for (int pod = 1; pod < 8; pod++) {
      pushedByOther.add(Labels.of("queue", "a", "pod", "p" + pod));
      run(SILENT_BEATS - 2);
      pushedByOther.remove(0);
    }
    run(20);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void aPodThatLeavesARebootedServerSucceedsNobody() {
    SourceHost third = fleet.addServer("third", "fra");
    moveAHealthyPodFrom(newFeedOf(third));
    third.kill();
    third.start();
    fleet.show(third, "load", "cpu", Map.of("0", 1.0));
    die("a");
    run(40);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void aPodThatWasItsServersLastSucceedsNobodyOnceTheProfileHasForgottenIt() {
    Feed ofThird = newFeedOf(fleet.addServer("third", "fra"));
    moveAHealthyPodFrom(ofThird);
    ofThird.close();
    die("a");
    run(800);
    assertThat(pages()).hasSize(1);

    pushedByOther.add(Labels.of("queue", "a", "pod", "successor"));
    run(200);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aNewServerDoesNotHoldUpTheSearchForASuccessor() {
    pageFor("sum by (queue) (depth) > 100");
    die("a");
    fleet.show(fleet.addServer("new", "fra"), "depth", "queue", Map.of("a", 5.0));
    run(20);
    assertThat(pages()).hasSize(1);

    pushedByOther.add(Labels.of("queue", "a", "pod", "successor"));
    run(30);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aSuccessorIsFoundThoughAnotherAgentOfItsJobHasRestarted() {
    pushedByOther.add(Labels.of("queue", "a", "pod", "bystander"));
    pageFor("sum by (queue) (depth) > 100");
    other.kill();
    other.start();
    feedsOfOthers.set(0, newFeedOf(other));
    die("a");
    pushedByOther.add(Labels.of("queue", "a", "pod", "successor"));
    run(50);

    assertThat(pages()).isEmpty();
  }

  @Test
  void soItIsIfTheSenderDiesAsItsPageOpens() {
    replaceAfterBeatsAtFault(2);
  }

  @Test
  @ExpectedToFail("Bug 3662: nobody is asked for a count of senders until a page's second beat")
  void soItIsIfItDiesAtThePagesFirstBeat() {
    replaceAfterBeatsAtFault(1);
  }

  private void replaceAfterBeatsAtFault(int beats) {
    pushedByOther.add(Labels.of("queue", "a", "pod", "bystander"));
    fleet.put("q", "sum by (queue) (depth) > 100");
    run(9);
    pushed.put("a", 500.0);
    run(beats);
    assertThat(pages()).hasSize(1);
    other.kill();
    other.start();
    feedsOfOthers.set(0, newFeedOf(other));
    die("a");
    pushedByOther.add(Labels.of("queue", "a", "pod", "successor"));
    run(50);

    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadServerOfItsJobNeitherHidesASuccessorNorMakesOne(boolean isReplaced) {
    SourceHost third = fleet.addServer("third", "fra");
    Feed ofThird = newFeedOf(third);
    feedsOfOthers.add(ofThird);
    pushedByOther.add(Labels.of("queue", "a", "pod", "bystander"));
    run(4);
    pageFor("sum by (queue) (depth) > 100 tolerate 50% missing");
    feedsOfOthers.remove(ofThird);
    third.kill();
    pushedByOther.add(Labels.of("queue", "a", "pod", "moved"));
    die("a");
    if (isReplaced) {
      pushedByOther.add(Labels.of("queue", "a", "pod", "successor"));
    }
    run(60);

    assertThat(pages()).hasSize(isReplaced ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depth > 100", "max by (queue, pod) (depth) > 100"})
  void onItsOwnServerOnlyANewPodOfItsGroupSucceedsAPod(String rule) {
    ofWorker = Labels.of("pod", "p1");
    pageFor(rule);
    die("a");
    ofWorker = Labels.of("pod", "p2");
    run(12);
    assertThat(pages()).hasSize(1);

    pushed.put("a", 5.0);
    run(4);
    assertThat(pages()).isEmpty();
  }

  /** A page opens, and a pod that one feed had then comes to the other server. */
  private void moveAHealthyPodFrom(Feed from) {
    feedsOfOthers.set(0, from).close();
    pushedByOther.add(Labels.of("queue", "a", "pod", "old"));
    run(4);
    pageFor("sum by (queue) (depth) > 100");
    feedsOfOthers.set(0, newFeedOf(other));
    pushedByOther.set(0, Labels.of("queue", "a", "pod", "new"));
  }

  @Test
  void aNewSenderOfAnotherGroupOnItsOwnServerSucceedsNobody() {
    pageFor("sum by (queue) (depth) > 100");
    die("a");
    run(6);
    pushed.put("new", 5.0);
    run(6);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void aNewSenderOfAnotherGroupSucceedsNobody() {
    pageFor("sum by (queue) (depth) > 100");
    pushedByOther.add(Labels.of("queue", "new"));
    die("a");
    run(20);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void aSenderThatARebootLosesHoldsNoPageOfAnotherGroup() {
    fleet.show(other, "depth", "queue", Map.of("a", 5.0, "c", 500.0));
    fleet.put("q", "sum by (queue) (depth) > 100");
    run(8);
    assertThat(pages()).hasSize(1);
    restartWithoutSenders();
    run(12);

    fleet.show(other, "depth", "queue", Map.of("a", 5.0, "c", 5.0));
    run(5);
    assertThat(pages()).isEmpty();
  }

  @Test
  void retiringItsServerEndsThePage() {
    pageFor("max(depth) > 100");
    die("a");
    run(6);
    worker.kill();
    run(6);
    assertThat(pages()).hasSize(1);

    fleet.submit(new Command.Retire(List.of("worker")));
    run(6);
    assertThat(pages()).isEmpty();
  }

  @Test
  void aSenderThatWasForgottenBeforeAPageOpenedDoesNotHoldIt() {
    fleet.put("sum", "max(depth) within 1%");
    pushed.put("c", 500.0);
    run(4);
    die("c");
    run(2);
    pageFor("max(depth) > 100");
    beUnknownForAWhile();
    pushed.put("a", 5.0);
    run(4);

    assertThat(pages()).isEmpty();
  }

  @Test
  void aSumThatIsNoAlertLeavesTheSenderOut() {
    fleet.put("sum", "sum(depth) within 1%");
    pageFor("sum(depth) > 100");
    die("a");
    run(4);

    assertThat(requireNonNull(fleet.latest("sum").range()).hi()).isBetween(10.0, 10.1);
  }

  @Test
  void aSenderOfMoreGroupsThanFitADatagramHoldsOnlyThePageThatIsItsOwn() {
    List<String> many = IntStream.range(0, 90).mapToObj(n -> "a-long-queue-name-" + n).toList();
    many.forEach(queue -> pushed.put(queue, 1.0));
    pushed.put("b", 500.0);
    pageFor("sum by (queue) (depth) > 100");
    pushed.keySet().removeAll(many);
    pushed.put("b", 5.0);
    die("a");
    run(6);

    assertThat(pages()).extracting(page -> page.group().get("queue")).containsExactly("a");
  }

  private Feed newFeed() {
    return newFeedOf(worker);
  }

  private static Feed newFeedOf(SourceHost server) {
    Feed added = server.source().series().addFeed(FeedConfig.of(Duration.ofSeconds(3)));
    added.takeFromSenders("");
    return added;
  }

  private void restartWithoutSenders() {
    byte[] saved = worker.source().series().knownSenders().save();
    worker.kill();
    worker.start();
    worker.source().series().knownSenders().restore(saved);
    feed = newFeed();
    pushed.clear();
  }

  private void pageFor(String rule) {
    fleet.put("q", rule);
    run(3);
    pushed.put("a", 500.0);
    run(7);
    assertThat(pages()).isNotEmpty();
  }

  /** Does what StatsD's input does when a sender of a gauge stops. */
  private void die(String queue) {
    pushed.remove(queue);
    beUnknownForAWhile();
    feed.noteForgotten(Set.of("depth"), SILENT_BEATS * 1_800_000L, Long.MIN_VALUE);
  }

  private void beUnknownForAWhile() {
    for (int beat = 0; beat < SILENT_BEATS; beat++) {
      beat(feed.newScrape().unknown("depth", Unknown.INPUT_FAILED));
    }
  }

  private void run(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      Scrape.Builder scrape = feed.newScrape();
      pushed.forEach((queue, depth) -> scrape.add("depth", ofWorker.with("queue", queue), depth));
      feed.noteSent(pushed.isEmpty() ? Set.of() : Set.of("depth"));
      beat(scrape);
    }
  }

  private void beat(Scrape.Builder scrape) {
    for (Feed ofOther : feedsOfOthers) {
      Scrape.Builder sent = ofOther.newScrape();
      pushedByOther.forEach(labels -> sent.add("depth", labels, 5));
      if (areOthersUnknown) {
        sent.unknown("depth", Unknown.INPUT_FAILED);
      }
      ofOther.publish(sent.build(), fleet.world.timeline().nowUs());
    }
    feed.publish(scrape.build(), fleet.world.timeline().nowUs());
    fleet.runBeats(1);
  }

  private List<Boolean> forgetSenders() {
    List<Boolean> replies = new ArrayList<>();
    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    int zone = requireNonNull(api.catalog().rosters().zoneOf("worker")).number();
    api.dropSilentSenders("worker", zone, replies::add);
    run(1);
    return replies;
  }

  private List<Page> pages() {
    return fleet.activePages("q");
  }
}
