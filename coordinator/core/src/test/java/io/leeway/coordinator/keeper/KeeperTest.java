package io.leeway.coordinator.keeper;

import static io.leeway.coordinator.keeper.Keepers.KEY;
import static io.leeway.coordinator.keeper.Keepers.STEP_US;
import static io.leeway.coordinator.keeper.Keepers.windowOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.keeper.Keepers.Node;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.protocol.time.StepTimes;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeeperTest {
  private static final Window<List<Long>> LONG = windowOf(700);
  private static final Window<List<Long>> SHORT = windowOf(5);

  @Test
  void everyKeeperHasEveryStepOfEachWindowAtEveryMoment() {
    Window<List<Long>> odd = new Window<>(KEY, 301_000_000, 77_700_000, new Keepers.Lister(1));
    Keepers all = new Keepers(3, LONG, SHORT, odd);
    for (int step = 0; step < 1_000; step++) {
      all.run(1);
      for (Window<List<Long>> window : List.of(LONG, SHORT, odd)) {
        assertWhole(all, window, 0);
      }
    }
    assertThat(all.node(1).read(LONG).steps()).isEqualTo(700);
    assertThat(all.reads).as("each end reads a block once").isLessThan(3 * 4 * 1_000 / Block.SIZE);
  }

  @Test
  void theTimeBeforeTheStepsBeganIsEarly() {
    Keepers all = new Keepers(2, LONG);
    all.run(10);

    assertThat(all.node(0).read(LONG)).isEqualTo(new Folded<>(all.truth(LONG), 10, 0, 0, 0, 690));
  }

  @Test
  void aKeeperThatWasAwayFillsIn() {
    Keepers all = new Keepers(2, LONG);
    all.run(100);
    all.node(1).stop();
    all.run(300);
    all.node(1).start();
    all.run(2);

    assertWhole(all, LONG, 0);
  }

  @Test
  void stepsAndGapsOutlastEachDiskInTurn() {
    Keepers all = new Keepers(2, LONG);
    all.groups = 50;
    all.run(200);
    all.makesSteps = false;
    all.run(7);
    all.makesSteps = true;
    for (Node node : all.nodes) {
      all.run(150);
      node.erase();
      node.start();
    }
    all.run(3);

    assertWhole(all, LONG, 7);
  }

  @Test
  void fillingInIsPaced() {
    Keepers all = new Keepers(2, LONG);
    all.limit = all.limit.times(100);
    all.groups = 1_000;
    all.run(700);
    all.node(1).erase();
    all.node(1).start();
    all.sentBytes = 0;
    all.run(1);

    assertThat(all.sentBytes).isBetween(1L << 20, 12L << 20);
    assertThat(all.node(1).read(LONG).unloaded()).isPositive();
    all.run(5);
    assertWhole(all, LONG, 0);
  }

  @Test
  void theTimeInWhichAllWereDownIsAGap() {
    for (int count = 1; count <= 3; count++) {
      Keepers all = new Keepers(count, LONG);
      all.run(200);
      all.nodes.forEach(Node::stop);
      all.run(150);
      all.nodes.forEach(Node::start);
      all.run(2);

      assertWhole(all, LONG, 150);
    }
  }

  @Test
  void twoOfThreeConfirmAGapForOneThatLostItsDisk() {
    Keepers all = new Keepers(3, LONG);
    all.run(200);
    all.nodes.forEach(Node::stop);
    all.node(0).erase();
    all.run(20);
    all.nodes.forEach(Node::start);
    all.run(2);

    assertWhole(all, LONG, 20);
  }

  @Test
  void stepsOnTheOnlyDiskAreLostWithIt() {
    Keepers all = new Keepers(2, LONG);
    all.run(100);
    all.node(1).stop();
    all.run(30);
    all.node(0).erase();
    all.nodes.forEach(Node::start);
    all.run(2);

    for (Node node : all.nodes) {
      assertThat(node.read(LONG)).extracting(Folded::gaps, Folded::lost).containsExactly(0, 30);
      assertThat(node.report.troubles()).singleElement().asString().contains("lack steps");
    }
  }

  @Test
  void stepsThatVanishFromADiskAreLostAndNotAGap() {
    Keepers all = new Keepers(1, LONG);
    all.run(300);
    all.node(0).stop();
    all.node(0).stored.subList(290, 300).clear();
    all.node(0).stored.subList(10, 20).clear();
    all.run(5);
    all.node(0).start();
    all.run(2);

    assertThat(all.node(0).read(LONG))
        .extracting(Folded::gaps, Folded::lost)
        .containsExactly(5, 20);
  }

  @Test
  void stepsThatAFullDiskDidNotTakeAreLostAtARestart() {
    Keepers all = new Keepers(1, LONG, SHORT);
    all.run(10);
    all.node(0).isFull = true;
    all.run(10);
    assertWhole(all, SHORT, 0);
    all.node(0).start();
    all.run(2);

    assertThat(all.node(0).read(LONG))
        .extracting(Folded::gaps, Folded::lost)
        .containsExactly(0, 10);
  }

  @Test
  @ExpectedToFail("Bug 3900: a disk that hangs cannot erase its mark")
  void stepsThatAHungDiskDidNotTakeAreLostAtARestart() {
    Keepers all = new Keepers(1, LONG);
    all.run(10);
    all.node(0).takesNoWrite = true;
    all.run(10);
    all.node(0).takesNoWrite = false;
    all.node(0).start();
    all.run(2);

    assertThat(all.node(0).read(LONG).gaps()).isZero();
  }

  @Test
  void aKeeperWithoutADiskGoesByItsPeers() {
    Keepers all = new Keepers(2, LONG);
    all.node(1).isFull = true;
    all.node(1).isUnreadable = true;
    for (int step = 0; step < 900; step++) {
      all.run(1);
      assertWhole(all, LONG, 0);
    }
  }

  @Test
  void stepsOnADiskThatCannotBeReadAreNotLoadedUntilItCan() {
    Keepers all = new Keepers(1, LONG, SHORT);
    all.run(300);
    all.node(0).isUnreadable = true;
    all.node(0).start();
    all.run(10);

    assertWhole(all, SHORT, 0);
    assertThat(all.node(0).read(LONG))
        .extracting(Folded::steps, Folded::gaps, Folded::lost)
        .containsExactly(10, 0, 0);
    assertThat(all.node(0).read(LONG).unloaded()).isGreaterThanOrEqualTo(300);
    all.node(0).isUnreadable = false;
    all.run(4);
    assertWhole(all, LONG, 0);
  }

  @Test
  void noGapIsConfirmedWhileAKeeperThatIsCountedOnIsOutOfTouch() {
    Keepers all = new Keepers(3, LONG);
    all.run(10);
    all.node(0).isCountedOn = true;
    all.node(0).isCutOff = true;
    all.run(20);

    assertThat(all.node(1).read(LONG))
        .extracting(Folded::gaps, Folded::unloaded)
        .containsExactly(0, 20);
  }

  @Test
  void aGapGivesWayToTheStepsOfAKeeperThatComesBack() {
    Keepers all = new Keepers(3, LONG);
    all.run(10);
    all.node(0).isCutOff = true;
    all.run(300);
    assertThat(all.node(1).read(LONG).gaps()).isGreaterThan(298);
    all.node(0).isCutOff = false;
    all.run(2);

    assertWhole(all, LONG, 0);
  }

  @Test
  void stepsFromBeforeANewBeginningAreStillUsed() {
    Keepers all = new Keepers(2, LONG);
    all.run(600);
    all.sinceUs = all.nowUs;
    all.want(LONG);
    all.node(0).erase();
    all.nodes.forEach(Node::start);
    all.run(3);

    assertWhole(all, LONG, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 250})
  void theTimeBetweenEarlierStepsAndANewBeginningIsAHole(int steps) {
    Keepers all = new Keepers(2, LONG);
    all.run(710);
    all.nodes.forEach(Node::stop);
    all.run(steps);
    all.sinceUs = all.nowUs;
    all.want(LONG);
    for (int start = 0; start < 2; start++) {
      all.nodes.forEach(Node::start);
      all.run(3);

      assertWhole(all, LONG, 0);
      assertThat(all.node(0).read(LONG))
          .extracting(Folded::early, Folded::holes)
          .containsExactly(steps, steps);
    }
  }

  @Test
  void aBackupsStepsOnOneNewDiskFillTheWindowAndTheTimeSinceIsAGap() {
    Keepers all = new Keepers(2, LONG);
    all.run(710);
    long savedAtUs = all.nowUs;
    List<StepRecord> saved = List.copyOf(all.node(0).stored);
    all.run(40);
    all.nodes.forEach(Node::erase);
    all.run(300);
    all.node(1).stored.addAll(saved);
    all.nodes.forEach(Node::start);
    all.run(3);
    assertThat(all.node(0).read(LONG).lost()).isEqualTo(340);

    all.sinceBackup = new Keeper.SinceBackup(savedAtUs, all.nowUs);
    all.run(3);

    for (Node node : all.nodes) {
      assertThat(node.read(LONG))
          .extracting(Folded::steps, Folded::gaps, Folded::lost)
          .containsExactly(360, 340, 0);
    }
  }

  @Test
  @ExpectedToFail("Bug 6733: a keeper does not read again a block that a restore has added to")
  void theStepsOfARestoreThatIsRunAgainFillTheWindow() {
    Keepers all = new Keepers(1, LONG);
    all.run(100);
    long savedAtUs = all.nowUs;
    List<StepRecord> saved = List.copyOf(all.node(0).stored);
    all.node(0).erase();
    all.node(0).start();
    all.run(3);

    all.node(0).stored.addAll(saved);
    all.sinceBackup = new Keeper.SinceBackup(savedAtUs, all.nowUs);
    all.run(3);

    assertThat(all.node(0).read(LONG).lost()).isZero();
  }

  @Test
  void aNewWindowReadsTheStepsThatAreKept() {
    Keepers all = new Keepers(2, SHORT);
    all.run(600);
    Window<List<Long>> other = new Window<>(KEY, 500 * STEP_US, 0, new Keepers.Lister(1));
    all.want(SHORT, other);
    all.run(1);

    assertWhole(all, other, 0);
  }

  @Test
  void anotherClustersStepsAreNotUsed() {
    Keepers all = new Keepers(1, LONG);
    all.run(20);
    all.cluster = 1;
    all.run(3);

    assertThat(all.node(0).read(LONG).steps()).isEqualTo(3);
  }

  @Test
  void aKeyThatOutgrowsTheLimitIsNotKeptUntilItShrinks() {
    Keepers all = new Keepers(2, SHORT);
    all.run(10);
    all.groups = 1_000;
    all.run(20);
    for (Node node : all.nodes) {
      assertThat(node.read(SHORT).unloaded()).isEqualTo(5);
      assertThat(node.report.troubles()).singleElement().asString().contains("values a second");
    }
    all.groups = 1;
    all.run(40);

    assertWhole(all, SHORT, 0);
    assertThat(all.node(1).report.troubles()).isEmpty();
  }

  /** Bug 6661. A reader tolerates nothing while it waits for spare steps. */
  @Test
  void nobodyWaitsForSpareStepsThatHaveNoRoom() {
    StepKey other = new StepKey("y", STEP_US);
    Keepers all = new Keepers(1);
    all.spare = Set.of(KEY, other);
    all.making = Set.of(KEY, other);
    all.groups = 200;
    all.want(sideOf(KEY, other), sideOf(other, KEY));
    all.run(30);

    Node node = all.node(0);
    assertThat(node.read(sideOf(KEY, other)).unloaded()).isZero();
    assertThat(node.read(sideOf(other, KEY)).unloaded()).isZero();
    assertThat(node.report.loading()).isZero();
    assertThat(node.report.troubles()).singleElement().asString().contains("agents' own windows");
  }

  /** Bug 5103. */
  @Test
  void theBriefStepsOfAWindowThatIsMadeLongerAreStoredAgainToLast() {
    Keepers all = new Keepers(1, LONG);
    all.run(600);
    all.want(LONG, new Window<>(KEY, 2 * StepTimes.DAY_US, 0, new Keepers.Lister(0)));
    all.run(2);
    Node node = all.node(0);
    node.stored.removeIf(node.brief::contains);
    node.start();
    all.run(2);

    assertWhole(all, LONG, 0);
    assertThat(node.stored).as("each is stored once").hasSameSizeAs(all.made);
  }

  /** Bug 5107. */
  @Test
  void oneKeeperOfTwoConfirmsNoGapThoughTheOtherHasBeenEvicted() {
    Keepers all = new Keepers(2, LONG);
    all.run(100);
    all.node(1).stop();
    all.run(30);
    all.node(0).erase();
    all.node(1).start();
    all.run(2);

    assertThat(all.node(1).read(LONG))
        .extracting(Folded::gaps, Folded::lost)
        .containsExactly(0, 30);
  }

  /** Bugs 5061 and 5062. Each keeper is asked by two others, and reads its copies back. */
  @Test
  void theSidesOfACutCompareTheStepsThatBothMade() {
    Keepers all = new Keepers(3, LONG);
    all.run(10);
    all.node(2).isCutOff = true;
    all.run(300);
    long number = all.made.last() - 280;
    all.make(all.node(2), KEY, number, -1);
    all.run(1);
    all.node(2).isCutOff = false;
    all.run(10);

    for (int start = 0; start < 2; start++) {
      for (Node node : all.nodes) {
        assertThat(node.read(LONG).value()).contains(-1L).doesNotContain(number);
      }
      all.nodes.forEach(Node::start);
      all.run(2);
    }
  }

  /** Bugs 5101, 5253 and 5302. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theSidesOfAShareHaveTheSameStepsAtEveryMoment(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StepKey other = new StepKey("y", STEP_US);
    Window<List<Long>> left = sideOf(KEY, other);
    Window<List<Long>> right = sideOf(other, KEY);
    Keepers all = new Keepers(2, LONG);
    all.run(random.nextInt(600));
    all.want(LONG, left, right);
    NavigableSet<Long> even = new TreeSet<>();
    for (int round = 0; round < 12; round++) {
      int kind = random.nextInt(6);
      all.making = kind == 0 ? Set.of(KEY) : kind == 1 ? Set.of(other) : Set.of(KEY, other);
      all.missing = kind == 2 ? Map.of(other, 1) : kind == 3 ? Map.of(KEY, 1, other, 1) : Map.of();
      all.node(random.nextInt(2)).start();
      for (int step = random.nextInt(3, 200); step > 0; step--) {
        all.run(1);
        if (kind > 2) {
          even.add(all.made.last());
        }
        Window.Span span = left.spanAt(all.nowUs);
        for (Node node : all.nodes) {
          assertThat(node.read(left).value())
              .isEqualTo(List.copyOf(even.subSet(span.from(), span.until())));
          assertThat(node.read(right)).isEqualTo(node.read(left));
        }
      }
    }
  }

  /** The blocks of those steps have been closed, and read again after a restart. */
  @Test
  void aGroupsUnevenStepsStayOutOfALongShareAndTheOtherGroupKeepsThem() {
    StepKey other = new StepKey("y", STEP_US);
    Window<List<Long>> unusable = unusableOf(KEY, other, "0");
    Window<List<Long>> ofSecond = unusableOf(KEY, other, "1");
    Window<List<Long>> ofPartner = unusableOf(other, KEY, "0");
    Keepers all = new Keepers(1, unusable, ofSecond, ofPartner);
    all.making = Set.of(KEY, other);
    all.groups = 2;
    all.run(300);
    all.lackingFirstGroup = other;
    all.run(2);
    all.lackingFirstGroup = null;
    all.firstGroupLacksOneIn = KEY;
    all.run(1);
    all.firstGroupLacksOneIn = null;
    for (int round = 0; round < 2; round++) {
      all.run(300);

      assertThat(all.node(0).read(unusable).value()).hasSize(3);
      assertThat(all.node(0).read(ofPartner).value()).hasSize(3);
      assertThat(all.node(0).read(ofSecond).value()).isEmpty();
      all.node(0).start();
    }
  }

  private static Window<List<Long>> unusableOf(StepKey key, StepKey partner, String group) {
    return new Window<>(
        key,
        1_000 * STEP_US,
        0,
        new Keepers.Unusable(group),
        List.of(partner),
        Long.MIN_VALUE,
        Long.MAX_VALUE);
  }

  /** Bug 6253. */
  @Test
  void aGroupsStepThatOneSideCannotUseIsLeftOutOfTheOther() {
    StepKey other = new StepKey("y", STEP_US);
    Keepers all = new Keepers(1, sideOf(KEY, other), sideOf(other, KEY));
    all.making = Set.of(KEY, other);
    all.groups = 2;
    all.run(5);
    all.lackingFirstGroup = other;
    all.run(1);

    assertThat(all.node(0).read(sideOf(KEY, other)).value()).doesNotContain(all.made.last());
  }

  private static Window<List<Long>> sideOf(StepKey key, StepKey partner) {
    return new Window<>(
        key, LONG.lengthUs(), 0, LONG.folder(), List.of(partner), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Bug 5105. */
  @Test
  void aWindowOfAStretchHasOnlyItsSteps() {
    Keepers all = new Keepers(1, LONG);
    long fromUs = all.nowUs + 100 * STEP_US;
    Window<List<Long>> part =
        new Window<>(
            KEY, LONG.lengthUs(), 0, LONG.folder(), List.of(), fromUs, fromUs + 600 * STEP_US);
    all.want(part);
    for (int step = 0; step < 1_500; step++) {
      all.run(1);
      assertWhole(all, part, 0);
    }
    assertThat(all.node(0).read(part).steps()).isZero();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 10));
  }

  /** One disk at a time fails in some way, while keepers stop and are cut off. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noStepIsLostWhileOneDiskFailsAtATime(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Keepers all = new Keepers(3, LONG, SHORT);
    all.run(1);
    for (int round = 0; round < 12; round++) {
      Node node = all.node(random.nextInt(3));
      switch (random.nextInt(6)) {
        case 0 -> node.erase();
        case 1 -> node.stop();
        case 2 -> node.isCutOff = true;
        case 3 -> all.nodes.forEach(Node::stop);
        case 4 -> all.makesSteps = false;
        default -> {
          node.isFull = true;
          node.isUnreadable = random.nextBoolean();
        }
      }
      all.run(random.nextInt(1, 200));
      boolean mustRestart = node.isFull;
      all.makesSteps = true;
      node.isCutOff = false;
      node.isFull = false;
      node.isUnreadable = false;
      all.nodes.stream()
          .filter(one -> one.keeper == null || (mustRestart && one.equals(node)))
          .forEach(Node::start);
      all.run(random.nextInt(4, 50));

      long due = Math.min(700, (all.nowUs - all.sinceUs) / STEP_US);
      assertWhole(all, LONG, (int) due - all.truth(LONG).size());
    }
  }

  private static void assertWhole(Keepers all, Window<List<Long>> window, int gaps) {
    for (Node node : all.nodes) {
      Folded<List<Long>> folded = node.read(window);
      assertThat(folded)
          .as("gaps, lost and unloaded at keeper " + node.id)
          .extracting(Folded::gaps, Folded::lost, Folded::unloaded)
          .containsExactly(gaps, 0, 0);
      assertThat(folded.value()).isEqualTo(all.truth(window));
    }
  }
}
