package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.BEAT;
import static io.leeway.server.timeline.Answers.DAY;
import static io.leeway.server.timeline.Answers.HOUR;
import static io.leeway.server.timeline.Answers.MINUTE;
import static io.leeway.server.timeline.Answers.SECOND;
import static io.leeway.server.timeline.Answers.START;
import static io.leeway.server.timeline.Answers.answer;
import static io.leeway.server.timeline.Answers.bounded;
import static io.leeway.server.timeline.Answers.firing;
import static io.leeway.server.timeline.Answers.site;
import static io.leeway.server.timeline.Answers.tolerated;
import static io.leeway.server.timeline.Answers.widened;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.question.ServerLabels;
import io.leeway.server.series.Point;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.Recall;
import io.leeway.server.series.RecordedSelection;
import io.leeway.server.series.RecordedSelection.Rule;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Steps;
import io.leeway.server.series.TrackFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimelineTest {
  @TempDir Path folder;
  private Timelines all = new Timelines(Path.of(""));

  @BeforeEach
  void start() {
    all = new Timelines(folder);
    all.start("c1");
  }

  @AfterEach
  void stop() {
    all.close();
  }

  @Test
  void anyCoordinatorGivesWhatOthersAnsweredBeforeTheyWereRestarted() {
    all.start("c2");
    all.start("c3");
    beats("c1", 0, 3 * MINUTE, at -> answer("q", at, bounded(at)));
    beats("c2", 3 * MINUTE, 6 * MINUTE, at -> answer("q", at, bounded(at)));
    for (String id : List.of("c1", "c2")) {
      all.stop(id);
      all.start(id);
    }

    assertThat(points("c3", Resolution.BEAT))
        .hasSize(200)
        .allMatch(point -> requireNonNull(point.lo()) == point.timestampUs() - 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "0, 1000", "1, 1000"})
  void aCoordinatorThatBeginsToAnswerMakesNoTransition(int fromMinute, int limit) {
    all.start("c2");
    long changeUs = START + MINUTE;
    for (long at = START; at < START + 2 * MINUTE; at += BEAT) {
      List<Answer> answers = new ArrayList<>();
      for (int query = 0; query < 50; query++) {
        answers.add(
            answer("q" + query, at, query == 7 && at >= changeUs ? widened(5) : bounded(5)));
      }
      all.give("c1", answers);
      all.give("c2", at > changeUs + 10 * SECOND ? answers : List.of());
    }
    all.settle();

    List<Transition> found =
        all.get("c2")
            .transitions(Set.of(), START + fromMinute * MINUTE, Long.MAX_VALUE, limit)
            .join()
            .all();

    assertThat(found)
        .filteredOn(one -> one.timestampUs() > START)
        .extracting(Transition::query)
        .containsExactly("q7");
  }

  @Test
  void aCutListIsTheEndOfTheWholeListThoughManyQueriesChangeAtOneInstant() {
    all.start("c2");
    for (int beat = 0; beat < 4; beat++) {
      List<Answer> answers = new ArrayList<>();
      for (int query = 0; query < 50; query++) {
        boolean isInTrouble = beat == 1 || (beat == 2 && query % 10 != 0);
        answers.add(
            answer("q" + query, START + beat * BEAT, isInTrouble ? widened(5) : bounded(5)));
      }
      all.give("c1", answers);
      all.give("c2", answers);
      all.settle();
    }

    for (long untilUs : List.of(START + 3 * BEAT, Long.MAX_VALUE)) {
      List<Transition> whole = all.get("c1").transitions(Set.of(), 0, untilUs, 1_000).join().all();
      for (int limit = 1; limit <= 60; limit++) {
        assertThat(all.get("c1").transitions(Set.of(), 0, untilUs, limit).join().all())
            .map(one -> one.query() + " at " + one.timestampUs())
            .as("with a limit of %d", limit)
            .isEqualTo(
                whole.subList(whole.size() - limit, whole.size()).stream()
                    .map(one -> one.query() + " at " + one.timestampUs())
                    .toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void transitionsComeWithTheTimeInWhichNoCoordinatorRecordedAnyQuery(int minutesSince) {
    all.start("c2");
    beats("c1", 0, 2 * MINUTE, at -> answer("a", at, bounded(5)));
    beats("c2", 2 * MINUTE, 3 * MINUTE, at -> answer("b", at, bounded(5)));
    long backUs = 3 * MINUTE + 40 * SECOND;
    beats("c1", backUs, (6 + minutesSince) * MINUTE, at -> answer("a", at, bounded(5)));

    assertThat(all.get("c2").transitions(Set.of(), START, Long.MAX_VALUE, 99).join().gaps())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.from() - START).isBetween(3 * MINUTE - BEAT, 3 * MINUTE + 2 * BEAT);
              assertThat(gap.until() - START).isEqualTo(backUs);
            });
  }

  @Test
  void ofTwoCoordinatorsAnswersForAnInstantTheBetterIsGiven() {
    all.start("c2");
    all.start("c3");
    all.give("c1", List.of(answer("q", START, widened(5))));
    all.give("c2", List.of(answer("q", START, bounded(5))));
    all.settle();

    assertThat(points("c3", Resolution.BEAT)).map(Point::status).containsExactly(Status.BOUNDED);
    assertThat(all.evaluateAt("c3", "leeway_query_hi{query='q'}", START + SECOND)).hasSize(1);
  }

  @Test
  void ofTwoWidenedAnswersForAnInstantTheUsableOneIsGiven() {
    Result usable = Answers.tolerated(5);
    all.start("c2");
    all.give("c1", List.of(answer("q", START, usable.unconfirmed())));
    all.give("c2", List.of(answer("q", START, usable)));
    all.give("c1", List.of(answer("q", START + BEAT, usable)));
    all.give("c2", List.of(answer("q", START + BEAT, usable.unconfirmed())));
    all.settle();

    assertThat(points("c1", Resolution.BEAT)).map(Point::actOn).hasSize(2).doesNotContainNull();
  }

  @Test
  void aCoordinatorThatWasCutOffGivesTheUsableAnswersOfAnother() {
    all.start("c2");
    beats("c1", 0, 9 * MINUTE, at -> answer("q", at, Result.unavailable(Reason.ZONE_SILENT)));
    beats("c2", 3 * MINUTE, 6 * MINUTE, at -> answer("q", at, bounded(1)));

    assertThat(all.evaluateAt("c1", "leeway_query_hi{query='q'}", START + 4 * MINUTE)).hasSize(1);
    assertThat(points("c1", Resolution.HOUR))
        .map(Point::status)
        .containsExactly(Status.UNAVAILABLE, Status.BOUNDED, Status.UNAVAILABLE);
  }

  @Test
  void otherUsersOfTheHostCannotReadIt() throws IOException {
    all.settle();

    assertThat(Files.getPosixFilePermissions(all.folderOf("c1")))
        .allMatch(permission -> permission.name().startsWith("OWNER"));
  }

  @Test
  void aCoordinatorThatIsDownIsNamedUnlessNothingIsLacking() {
    all.start("c2");
    beats("c1", 0, MINUTE, at -> answer("q", at, bounded(1)));
    all.stop("c2");

    assertThat(status("c1", START, START + 50 * SECOND).warnings()).isEmpty();
    assertThat(status("c1", START - MINUTE, START + 50 * SECOND).warnings())
        .singleElement()
        .asString()
        .endsWith("c2");
  }

  @Test
  void oneWidenedBeatKeepsItsOwnTimeAndSpoilsNoOther() {
    long badUs = START + 1_010 * BEAT;
    beats("c1", 0, HOUR + 5 * MINUTE, at -> answer("q", at, at == badUs ? widened(9) : bounded(9)));

    assertThat(points("c1", Resolution.HOUR))
        .extracting(Point::timestampUs, Point::status, Point::hi, Point::isMixed)
        .containsExactly(
            tuple(START, Status.BOUNDED, 10.0, false),
            tuple(badUs, Status.WIDENED, 509.0, false),
            tuple(badUs + BEAT, Status.BOUNDED, 10.0, false),
            tuple(START + HOUR, Status.BOUNDED, 10.0, false));
  }

  @Test
  void answersThatKeepChangingAreOnePointWhichClaimsOnlyWhatHeldThroughout() {
    Result none = Result.unavailable(Reason.OVERLOADED);
    beats("c1", 0, 3 * MINUTE, at -> answer("q", at, at / BEAT % 2 == 0 ? none : bounded(9)));

    Point first = points("c1", Resolution.MINUTE).get(0);

    assertThat(points("c1", Resolution.MINUTE)).hasSize(3);
    assertThat(first.summary())
        .isEqualTo(new Point.Summary(34, 17, new Point.Ends(8, 10), 9.0, true));
    assertThat(first)
        .extracting(Point::status, Point::reason, Point::hi, Point::actOn)
        .containsExactly(Status.WIDENED, Reason.OVERLOADED, Double.POSITIVE_INFINITY, null);
  }

  @Test
  void aSummaryIsNeverOfTwoRevisions() {
    beats(
        "c1",
        0,
        MINUTE,
        at ->
            new Answer(
                "q", at < START + 9 * SECOND ? 1 : 2, at, at + 3 * SECOND, bounded(1), List.of()));

    assertThat(points("c1", Resolution.HOUR)).map(Point::revision).containsExactly(1L, 2L);
  }

  @Test
  void whatAnotherHistoryOfTheCatalogAnsweredDoesNotPassForAPresentRevision() {
    all.give("c1", List.of(answer("q", START, bounded(1))));
    all.stop("c1");
    all.history = new HistoryId(Timelines.HISTORY.foundedAtMs(), 1);
    all.start("c1");
    all.give("c1", List.of(answer("q", START + MINUTE, bounded(2))));

    assertThat(points("c1", Resolution.BEAT)).map(Point::revision).containsExactly(0L, 7L);
    assertThat(transitions("c1")).map(Transition::revision).containsExactly(0L, 7L);
    assertThat(status("c1", START, START).warnings())
        .singleElement()
        .asString()
        .contains("catalog");
  }

  @Test
  void aFolderThatIsGivenToAnotherClusterServesNothingOfTheFormerOne() {
    all.start("c2");
    beats("c1", 0, 3 * MINUTE, at -> answer("q", at, bounded(1)));
    restartOnNewCatalog("c1", "c2");
    all.give("c1", List.of(answer("q", START + 5 * MINUTE, bounded(2))));

    for (String id : List.of("c1", "c2")) {
      assertThat(transitions(id)).map(Transition::timestampUs).containsExactly(START + 5 * MINUTE);
      for (Resolution finest : Resolution.values()) {
        assertThat(points(id, finest)).map(Point::hi).containsExactly(3.0);
      }
    }
  }

  @Test
  void aCoordinatorWithoutItsCatalogListsNoTransitionOfAFormerCluster() {
    all.give("c1", List.of(answer("q", START, bounded(1))));
    restartOnNewCatalog("c1");
    all.give("c1", List.of(answer("q", START + 5 * MINUTE, bounded(2))));
    all.settle();
    all.stop("c1");
    all.history = HistoryId.UNKNOWN;
    all.start("c1");

    assertThat(transitions("c1")).map(Transition::timestampUs).containsExactly(START + 5 * MINUTE);
  }

  @Test
  void whatADamagedFileHeldIsCopiedAgainBeforeTheOtherDiskIsLost() throws IOException {
    all.start("c2");
    twoHoursOfChanges("c1");
    all.give("c1", List.of(answer("other", START + 9 * DAY, bounded(1))));
    all.settle();
    all.stop("c1");
    try (Stream<Path> files = Files.list(all.folderOf("c1").resolve("transitions"))) {
      Files.write(files.sorted().findFirst().orElseThrow(), new byte[50]);
    }
    all.start("c1");
    all.settle();
    all.stop("c2");

    assertHasTwoHoursOfChanges("c1");
  }

  @Test
  void aFolderThatComesBackFromASnapshotIsGivenItsCopiesAgain() throws IOException {
    all.start("c2");
    all.settle();
    all.stop("c2");
    Path snapshot = all.folderOf("snapshot");
    Files.createDirectories(snapshot);
    Files.copy(all.folderOf("c2").resolve("ledger"), snapshot.resolve("ledger"));
    all.start("c2");
    twoHoursOfChanges("c1");
    all.give("c1", List.of(answer("other", START + 9 * DAY, bounded(1))));
    all.settle();
    all.settle();
    all.stop("c2");
    Files.move(all.folderOf("c2"), all.folderOf("lost"));
    Files.move(snapshot, all.folderOf("c2"));

    all.start("c2");
    all.settle();
    all.stop("c1");

    assertHasTwoHoursOfChanges("c2");
  }

  @Test
  void bothCoordinatorsWarnUntilALostDisksCopiesAreMadeAgain() throws IOException {
    all.start("c2");
    twoHoursOfChanges("c1");
    all.stop("c2");
    Files.move(all.folderOf("c2"), all.folderOf("lost"));
    all.refusesCopies = true;

    Timeline empty = all.start("c2");
    assertThat(empty.mayLackCopies()).isTrue();
    empty.whenSettled().join();

    assertThat(empty.troubles()).singleElement().asString().contains("waits for c1");
    assertThat(all.get("c1").troubles()).singleElement().asString().contains("is copying");
    assertThat(all.get("c1").mayLackCopies()).isTrue();

    all.refusesCopies = false;
    for (int round = 0; round < 3; round++) {
      all.settle();
    }
    for (String id : List.of("c1", "c2")) {
      assertThat(all.get(id).troubles()).isEmpty();
      assertThat(all.get(id).mayLackCopies()).isFalse();
    }
  }

  @Test
  void everyCoordinatorServesTheHistoryOfTheClusterThatWasRestored() {
    all.start("c2");
    all.give("c1", List.of(answer("q", START, bounded(1))));
    for (int restores = 0; restores < 2; restores++) {
      long cluster = all.get("c1").cluster();
      restartOnNewCatalog("c1", "c2");
      all.get("c2").onNamed(cluster);
      all.settle();
      all.settle();
    }
    all.stop("c2");
    all.stop("c1");
    all.start("c1");

    assertThat(points("c1", Resolution.BEAT)).map(Point::revision).containsExactly(0L);
    assertThat(transitions("c1")).hasSize(1);
  }

  @Test
  void copiesThatWereNotSentBeforeAStopAreSentAfterIt() {
    all.start("c2");
    all.stop("c2");
    twoHoursOfChanges("c1");
    all.stop("c1");
    all.start("c1");
    all.start("c2");
    all.settle();

    all.stop("c1");

    assertHasTwoHoursOfChanges("c2");
  }

  @ParameterizedTest
  @CsvSource({"c1,c2", "c2,c1"})
  void whatALostDiskHeldIsCopiedAgainBeforeTheNextIsLost(String first, String second)
      throws IOException {
    all.start("c2");
    all.start("c3");
    twoHoursOfChanges("c1");
    all.give("c3", List.of(answer("other", START + 9 * DAY, bounded(1))));
    all.settle();

    for (String id : List.of(first, second)) {
      all.stop(id);
      deleteAllIn(all.folderOf(id));
      all.start(id);
      all.settle();
    }

    assertHasTwoHoursOfChanges("c3");
  }

  @Test
  void theCopiesOfACoordinatorThatIsForgottenAreMadeAgain() {
    all.start("c2");
    all.start("c3");
    twoHoursOfChanges("c1");
    all.give("c3", List.of(answer("other", START + 9 * DAY, bounded(1))));
    all.settle();

    all.forget("c2");
    all.settle();
    all.forget("c1");

    assertHasTwoHoursOfChanges("c3");
  }

  @Test
  void aCopyThatIsSentAgainIsNotStoredAgain() {
    all.start("c2");
    twoHoursOfChanges("c1");
    long before = all.get("c2").bytes();
    long sentBefore = all.bytesSent.get();

    all.stop("c1");
    all.start("c1");
    all.settle();

    assertThat(all.bytesSent.get()).isGreaterThan(sentBefore + 200);
    assertThat(all.get("c2").bytes()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aReadOfTheTimeOfATableThatWasCutShortNamesItsCoordinator(int bytes) throws IOException {
    all.give("c1", List.of(answer("q", START, bounded(1))));
    all.give("c1", List.of(answer("q", START + DAY, widened(1))));
    all.settle();
    all.stop("c1");
    try (Stream<Path> files = Files.list(all.folderOf("c1").resolve("transitions"))) {
      Path first = files.sorted().findFirst().orElseThrow();
      Files.write(first, Arrays.copyOf(Files.readAllBytes(first), bytes));
    }
    Timeline restarted = all.start("c1");

    assertThat(restarted.transitions(Set.of(), START, START + HOUR, 9).join().unanswered())
        .containsExactly("c1");
    assertThat(restarted.transitions(Set.of(), START + DAY, Long.MAX_VALUE, 9).join().unanswered())
        .isEmpty();
  }

  @Test
  void aRecordedNameDoesNotGiveAnEarlierRulesValuesThePresentOnesLabels() {
    beats("c1", 0, MINUTE, at -> answer("r", at, bounded(at < START + 9 * SECOND ? 1 : 2)));
    Steps steps = new Steps(START, START + 20 * SECOND, 10 * SECOND);
    RecordedSelection labelled =
        recorded(Map.of("r", ofFleet(Map.of("app", "b"), START + 9 * SECOND)));
    RecordedSelection plain = recorded(Map.of("r", ofFleet(Map.of(), START + 9 * SECOND)));

    assertThat(valuesOf(labelled, steps)).containsExactly(2.0, 2.0);
    assertThat(valuesOf(plain, steps)).containsExactly(1.0, 2.0, 2.0);
    assertThatThrownBy(
            () -> labelled.evaluateAt(recall(labelled, Steps.only(START)), START, Tolerance.NONE))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
  }

  @Test
  @ExpectedToFail("Bug 3646: a row does not say which labels its rule gave it")
  void aRuleThatKeepsItsLabelsThroughAnEditKeepsItsValues() {
    beats("c1", 0, MINUTE, at -> answer("r", at, bounded(at < START + 9 * SECOND ? 1 : 2)));
    RecordedSelection edited =
        recorded(Map.of("r", ofFleet(Map.of("app", "a"), START + 9 * SECOND)));

    assertThat(valuesOf(edited, new Steps(START, START + 20 * SECOND, 10 * SECOND)))
        .containsExactly(1.0, 2.0, 2.0);
  }

  @Test
  void aSeriesThatPassesBetweenRulesOfOneNameKeepsAllItsValues() {
    beats("c1", 0, 9 * SECOND, at -> answer("r-2", at, bounded(1)));
    beats("c1", 18 * SECOND, MINUTE, at -> answer("r", at, bounded(2)));
    Rule rule = ofFleet(Map.of(), 0);

    assertThat(
            valuesOf(
                recorded(Map.of("r", rule, "r-2", rule)),
                new Steps(START, START + 20 * SECOND, 20 * SECOND)))
        .containsExactly(1.0, 2.0);
  }

  /** The truth is a function of time, and beats are an hour apart so that the test is short. */
  @Test
  void everyIntervalOfAMonthHoldsTheTruthThroughRestartsAndALostDisk() throws IOException {
    long beatUs = HOUR;
    long endUs = START + 37 * DAY;
    long outageUs = START + 20 * DAY;
    LongFunction<Double> truth = at -> 1_000 + 900 * Math.sin((double) (at / beatUs) / 4);
    SplittableRandom random = new SplittableRandom(79);
    List<String> ids = List.of("c1", "c2", "c3");
    all.start("c2");
    all.start("c3");
    String home = "c1";
    for (long fromUs = START; fromUs < endUs; fromUs += 6 * HOUR) {
      for (long at = fromUs; at < fromUs + 6 * HOUR; at += beatUs) {
        Result result =
            random.nextInt(20) == 0 ? widened(truth.apply(at)) : bounded(truth.apply(at));
        List<Answer.Group> groups = List.of(site("ams", result));
        if (at < outageUs || at >= outageUs + HOUR) {
          all.give(home, List.of(new Answer("q", 7, at, at + beatUs, result, groups)));
        }
      }
      all.settle();
      if (random.nextInt(10) == 0) {
        all.stop(home);
        all.start(home);
        home = ids.get(random.nextInt(ids.size()));
      }
      if (fromUs == START + 30 * DAY) {
        home = "c2";
      } else if (fromUs == START + 30 * DAY + 6 * HOUR) {
        all.stop("c1");
        deleteAllIn(all.folderOf("c1"));
        all.start("c1");
      }
    }
    all.settle();

    Steps steps = new Steps(endUs - 35 * DAY, endUs - beatUs, 10 * MINUTE);
    for (String id : ids) {
      List<PromSelector.Value> los = valuesOf(id, "leeway_query_lo{query='q',site='ams'}", steps);
      assertThat(los).allMatch(lo -> lo.value() <= truth.apply(lo.instantUs()));
      assertThat(valuesOf(id, "leeway_query_hi{query='q',site='ams'}", steps))
          .allMatch(hi -> hi.value() >= truth.apply(hi.instantUs()) && hi.value() < 2_500);
      assertThat(los)
          .hasSize(steps.count() - 6)
          .noneMatch(lo -> lo.instantUs() >= outageUs && lo.instantUs() < outageUs + HOUR);
    }
  }

  @Test
  void eachResolutionIsKeptForItsOwnTime() {
    for (long at = START; at < START + 37 * DAY; at += at < START + 34 * DAY ? 12 * HOUR : HOUR) {
      all.give("c1", List.of(answer("q", at, bounded(1))));
      all.settle();
    }
    beats("c1", 37 * DAY, 37 * DAY + 130 * MINUTE, at -> answer("q", at, bounded(1)));

    long nowUs = START + 37 * DAY + 130 * MINUTE;
    List<Point> points = points("c1", Resolution.BEAT);
    assertThat(nowUs - points.get(0).timestampUs()).isBetween(35 * DAY, 36 * DAY);
    assertThat(points.stream().filter(point -> point.summary() == null).findFirst().orElseThrow())
        .matches(first -> Math.abs(nowUs - first.timestampUs() - 122 * MINUTE) <= 2 * MINUTE);
  }

  @Test
  void aClockThatJumpsAheadByYearsErasesNothing() {
    beats("c1", 0, 10 * MINUTE, at -> answer("q", at, bounded(1)));
    beats("c1", 3_650 * DAY, 3_650 * DAY + 5 * MINUTE, at -> answer("q", at, bounded(1)));

    assertThat(points("c1", Resolution.BEAT).get(0))
        .extracting(Point::timestampUs, Point::summary)
        .containsExactly(START, null);
  }

  @Test
  void groupsThatAreNewAtEveryBeatCostNoSteadyTrackItsPoints() {
    beats(
        "c1",
        0,
        5 * MINUTE,
        at -> answer("q", at, bounded(1), site("new" + at, bounded(1)), site("ams", bounded(2))));

    assertThat(all.points("c1", "q", Map.of("site", "ams"), Resolution.MINUTE))
        .hasSize(5)
        .noneMatch(Point::isMixed);
    Read minutes = Read.between("q", TrackFilter.ALL, Resolution.MINUTE, 0, START + HOUR);
    assertThat(all.read("c1", minutes).rows().get("q"))
        .hasSize(5)
        .allMatch(row -> row.tracks().size() <= 14);
  }

  @Test
  void aDamagedFileCostsOnlyItsOwnAnswersAndIsReported() throws IOException {
    beats("c1", 0, 7 * MINUTE, at -> answer("q", at, bounded(at)));
    all.stop("c1");
    try (Stream<Path> files = Files.list(all.folderOf("c1").resolve("beats"))) {
      Path first = files.sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(first);
      bytes[100] ^= 1;
      Files.write(first, bytes);
    }
    Timeline restarted = all.start("c1");

    List<Point> points = points("c1", Resolution.BEAT);

    assertThat(points.subList(0, 2)).allMatch(point -> point.summary() != null);
    assertThat(points.subList(2, points.size()))
        .hasSize(167)
        .allMatch(point -> requireNonNull(point.lo()) == point.timestampUs() - 1);
    assertThat(restarted.troubles()).singleElement().asString().contains("damaged");
    assertThat(status("c1", START, START + MINUTE).warnings()).anyMatch(one -> one.endsWith("c1"));
  }

  @Test
  void thePresentIsReadWithoutADisk() throws IOException {
    Files.writeString(all.folderOf("c2"), "a file stands where the folder should be");
    Timeline diskless = all.start("c2");
    beats("c2", 0, MINUTE, at -> answer("q", at, bounded(1)));

    assertThat(all.evaluateAt("c2", "leeway_query_hi{query='q'}", START + MINUTE)).hasSize(1);
    assertThat(diskless.troubles()).singleElement().asString().startsWith("keeps no history");
    assertThatThrownBy(() -> all.evaluateAt("c2", "leeway_query_hi{query='q'}", START))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
  }

  @Test
  void transitionsAreGivenOnceAndOutlastTheDiskThatRecordedThem() throws IOException {
    all.start("c2");
    all.start("c3");
    LongFunction<Answer> answers =
        at -> answer("q", at, at / MINUTE % 2 == 1 ? widened(1) : bounded(1));
    beats("c1", 0, 3 * MINUTE, answers);
    beats("c2", 0, 3 * MINUTE, answers);
    assertThat(transitions("c3")).hasSize(3);

    for (String id : List.of("c1", "c2")) {
      all.stop(id);
      deleteAllIn(all.folderOf(id));
    }

    assertThat(transitions("c3"))
        .extracting(one -> (one.timestampUs() - START) / MINUTE, one -> one.state().status())
        .containsExactly(
            tuple(0L, Status.BOUNDED), tuple(1L, Status.WIDENED), tuple(2L, Status.BOUNDED));
  }

  @Test
  void aVerdictThatIsDecidedWithinItsInstantChangesOnceAndEndsDecided() {
    all.start("c2");
    all.start("c3");
    Answer unknown =
        answer("q", START, bounded(1).withAlert(new AlertDecision(AlertState.UNKNOWN, null)));
    Answer fires = answer("q", START, firing(bounded(1), true));
    all.give("c1", List.of(unknown, fires));
    all.give("c2", List.of(unknown, fires));
    all.give("c3", List.of(unknown));

    assertThat(transitions("c1"))
        .map(one -> one.state().alert())
        .containsExactly(AlertState.UNKNOWN, AlertState.FIRING);
    assertThat(points("c3", Resolution.BEAT)).map(Point::alert).containsExactly(AlertState.FIRING);
  }

  @Test
  void aStatusThatFlapsIsLimitedInRateAndHidesNoVerdict() {
    long firesUs = START + 500 * BEAT;
    beats(
        "c1",
        0,
        HOUR,
        at -> {
          Result ams = firing(bounded(1), at >= firesUs);
          Result whole = at / BEAT % 2 == 0 || at > firesUs + BEAT ? bounded(1) : widened(1);
          return answer("q", at, firing(whole, at >= firesUs), site("ams", ams));
        });

    List<Transition> transitions = transitions("c1");

    assertThat(transitions).hasSizeLessThan(30);
    assertThat(transitions.stream().mapToInt(one -> 1 + one.skipped()).sum()).isEqualTo(503);
    assertThat(transitions.get(transitions.size() - 1).state().status()).isEqualTo(Status.BOUNDED);
    assertThat(transitions.stream().filter(one -> one.state().alert() == AlertState.FIRING))
        .first()
        .extracting(Transition::timestampUs, one -> one.groups().get(0).labels())
        .containsExactly(firesUs, Map.of("site", "ams"));
  }

  /** Bug 5551. */
  @Test
  void aStatusThatFlapsHidesNoOutage() {
    long outageUs = START + 100 * BEAT;
    Result overAll = bounded(1);
    beats("c1", 0, 100 * BEAT, at -> answer("q", at, at / BEAT % 2 == 0 ? overAll : tolerated(1)));
    beats("c1", 100 * BEAT, 110 * BEAT, at -> answer("q", at, widened(1)));

    assertThat(transitions("c1"))
        .filteredOn(one -> one.state().actOn() == null)
        .extracting(Transition::timestampUs)
        .containsExactly(outageUs);
  }

  @Test
  void aChangeOfTheIntervalToActOnIsNoTransition() {
    Transition.State overAll = new Transition.State(Status.WIDENED, null, Basis.ALL, null);
    Transition.State overRest = new Transition.State(Status.WIDENED, null, Basis.REPORTED, null);

    assertThat(overRest.compared()).isEqualTo(overAll.compared());
  }

  /** Bug 5109. The coordinator that answers next may have another value. */
  @Test
  void aSummaryEndsBeforeTheFirstBeatThatItLacks() {
    beats("c1", 0, 5 * BEAT, at -> answer("q", at, bounded(300)));

    assertThat(points("c1", Resolution.MINUTE))
        .singleElement()
        .extracting(Point::expiresUs)
        .isEqualTo(START + 5 * BEAT);
  }

  private void beats(String id, long afterUs, long untilUs, LongFunction<Answer> answers) {
    for (long at = START + afterUs; at < START + untilUs; at += BEAT) {
      all.give(id, List.of(answers.apply(at)));
    }
    all.settle();
  }

  private void restartOnNewCatalog(String... ids) {
    all.settle();
    Stream.of(ids).forEach(all::stop);
    all.history = new HistoryId(all.history.foundedAtMs() + 1, 0);
    Stream.of(ids).forEach(all::start);
  }

  private void twoHoursOfChanges(String id) {
    for (long at = START; at <= START + 2 * HOUR; at += 30 * MINUTE) {
      all.give(id, List.of(answer("q", at, at % HOUR == 0 ? bounded(1) : widened(1))));
      all.settle();
    }
  }

  private void assertHasTwoHoursOfChanges(String id) {
    assertThat(transitions(id)).filteredOn(one -> one.query().equals("q")).hasSize(5);
    assertThat(points(id, Resolution.HOUR))
        .map(Point::timestampUs)
        .startsWith(START, START + 30 * MINUTE, START + HOUR, START + 90 * MINUTE);
  }

  private static RecordedSelection recorded(Map<String, Rule> rules) {
    return new RecordedSelection(
        PromSelector.parse("r", WorkMeter.unlimited()), rules, new ServerLabels(Roster.EMPTY));
  }

  private static Rule ofFleet(Map<String, String> labels, long sinceUs) {
    return new Rule(labels, sinceUs, label -> false);
  }

  private Recall recall(RecordedSelection selection, Steps steps) {
    return all.read("c1", Read.at(selection.queries(), selection.filter(), steps));
  }

  private List<Double> valuesOf(RecordedSelection selection, Steps steps) {
    return selection.evaluate(recall(selection, steps), steps).bySeries().values().stream()
        .flatMap(List::stream)
        .map(PromSelector.Value::value)
        .toList();
  }

  private List<Point> points(String id, Resolution finest) {
    return all.points(id, "q", Map.of(), finest);
  }

  private PromSelector.Results status(String id, long fromUs, long untilUs) {
    return all.evaluate(id, "leeway_query_status{query='q'}", new Steps(fromUs, untilUs, SECOND));
  }

  private List<PromSelector.Value> valuesOf(String id, String selector, Steps steps) {
    return all.evaluate(id, selector, steps).series().get(0).values();
  }

  private List<Transition> transitions(String id) {
    all.settle();
    return all.get(id).transitions(Set.of(), 0, Long.MAX_VALUE, 1_000).join().all();
  }

  private static void deleteAllIn(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
