package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Searches every interleaving of two coordinators that follow {@link PageRules} and remember
 * nothing, so that either may crash at any step. At each beat each hears any of two servers, any
 * number of times, and may or may not get the last values of the rest. Its write commits at any
 * later step, or never.
 *
 * <p>The model's promise: once a firing has been told while a server reported at fault, the page is
 * active until that server has been heard well at a later beat.
 */
class PageModelTest {
  private static final int BEATS = 4;
  private static final int EVERYONE = 0b11;
  private static final int MAX_PENDING = 2;

  /** A departure from the rules, each of which the search must find to break the promise. */
  enum Flaw {
    NONE,
    TELLS_BEFORE_THE_WRITE,
    ENDS_ON_EVIDENCE_FROM_BEFORE_THE_CLOSE,
    TAKES_SILENCE_FOR_HEALTH
  }

  /**
   * The sets of servers are bits.
   *
   * @param recalledAtFault as the beat began, since no last value that is used for it is older
   * @param owed the servers for which the page must be active
   * @param writtenAt the beat during which the row was committed
   */
  private record State(
      int beat,
      int atFault,
      int lastHeardAtFault,
      int recalledAtFault,
      Page row,
      int writtenAt,
      Set<Page> pending,
      int owed) {}

  @Test
  void noPageEndsWhileAServerThatMadeItFireWasLastHeardAtFault() {
    Set<State> reached = search(Flaw.NONE);

    assertThat(reached.stream().filter(PageModelTest::breaksThePromise).findAny()).isEmpty();
    assertThat(reached.size()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void eachRuleIsNeeded(Flaw flaw) {
    assertThat(search(flaw).stream().anyMatch(PageModelTest::breaksThePromise)).isTrue();
  }

  @Test
  void anyPageEndsInTwoBeatsThoughInnocentServersTakeTurnsToBeSilent() {
    for (Page row : search(Flaw.NONE).stream().map(State::row).collect(toSet())) {
      Page closing = PageRules.next(row, sighting(BEATS + 1, 0b01, 0, 0), BEATS, 0);
      assertThat(PageRules.next(closing, sighting(BEATS + 2, 0b10, 0, 0), BEATS + 1, 0).isActive())
          .isFalse();
    }
  }

  @Test
  void aWaitIsRecordedNowAndThenOutlastsSilenceAndIsRemovedByAFailure() {
    long forUs = 160;
    Page begun = PageRules.next(Page.none(new TreeMap<>()), waiting(1, Truth.TRUE, 1, 0), 0, forUs);
    assertThat(begun.phase()).isEqualTo(Page.Phase.WAITING);
    assertThat(PageRules.next(begun, waiting(11, Truth.TRUE, 11, 0), 0, forUs)).isEqualTo(begun);
    assertThat(PageRules.next(begun, waiting(12, Truth.TRUE, 12, 0), 0, forUs).waited().heldUs())
        .isEqualTo(12);
    assertThat(PageRules.next(begun, waiting(100, Truth.UNKNOWN, 0, 0), 0, forUs)).isEqualTo(begun);
    assertThat(PageRules.next(begun, waiting(2, Truth.FALSE, 0, 2), 0, forUs).phase())
        .isEqualTo(Page.Phase.GONE);
    assertThat(PageRules.next(begun, waiting(3, Truth.TRUE, 1, 2), 0, forUs).sinceUs())
        .isEqualTo(3);
  }

  @Test
  void aPageThatAFastClockClosedIsKeptFromThePresent() {
    Alert kept = requireNonNull(Query.parse("max(m) > 1 for 0s keep_firing_for 1m").alert());
    Page closed =
        Page.none(new TreeMap<>())
            .opened(1, Excused.NOBODY, 2)
            .moved(Page.Phase.CLOSING, 3_600_000_000L);

    assertThat(PageRules.next(closed, sighting(5, EVERYONE, 0, 0), 0, kept))
        .isEqualTo(closed.moved(Page.Phase.CLOSING, 5));
  }

  @Test
  void aLaterClosingDoesNotClearAnInstantAtWhichTheConditionHeld() {
    Page closed =
        Page.none(new TreeMap<>()).opened(1, Excused.NOBODY, 2).moved(Page.Phase.CLOSING, 9);
    Finding holds =
        new Finding(Truth.TRUE, Truth.TRUE, Page.Waited.NOTHING, 0, Labels.NONE, null, null);
    Sighting earlier =
        new Sighting(
            8,
            new AlertDecision(AlertState.CLEAR, Basis.REPORTED, holds),
            list -> Excused.NOBODY,
            2,
            excused -> true);

    assertThat(PageRules.stateUnder(closed, earlier)).isEqualTo(AlertState.UNKNOWN);
  }

  private static Sighting waiting(long instantUs, Truth holds, long heldUs, long restartedUs) {
    Finding finding =
        new Finding(
            holds, holds, new Page.Waited(heldUs, 0, 1), restartedUs, Labels.NONE, null, null);
    return new Sighting(
        instantUs,
        new AlertDecision(AlertState.UNKNOWN, null, finding),
        list -> Excused.NOBODY,
        2,
        excused -> true);
  }

  private static boolean breaksThePromise(State state) {
    return state.owed != 0 && !state.row.isActive();
  }

  private static Set<State> search(Flaw flaw) {
    State first = new State(0, 0, 0, 0, Page.none(new TreeMap<>()), 0, Set.of(), 0);
    Set<State> reached = new HashSet<>(Set.of(first));
    Deque<State> queue = new ArrayDeque<>(reached);
    while (!queue.isEmpty() && !breaksThePromise(queue.element())) {
      stepsFrom(queue.remove(), flaw).stream().filter(reached::add).forEach(queue::add);
    }
    return reached;
  }

  private static List<State> stepsFrom(State now, Flaw flaw) {
    List<State> next = new ArrayList<>();
    for (Page write : now.pending) {
      // A write is conditional on the row's version, so each commit voids the others.
      next.add(
          new State(
              now.beat,
              now.atFault,
              now.lastHeardAtFault,
              now.recalledAtFault,
              write,
              now.beat,
              Set.of(),
              now.owed));
      Set<Page> rest = now.pending.stream().filter(other -> !other.equals(write)).collect(toSet());
      next.add(
          new State(
              now.beat,
              now.atFault,
              now.lastHeardAtFault,
              now.recalledAtFault,
              now.row,
              now.writtenAt,
              rest,
              now.owed));
    }
    for (int servers = 0; servers <= EVERYONE; servers++) {
      if (now.beat < BEATS) {
        next.add(
            new State(
                now.beat + 1,
                servers,
                now.lastHeardAtFault,
                now.lastHeardAtFault,
                now.row,
                now.beat,
                now.pending,
                now.owed));
      }
      next.add(answer(now, servers, true, flaw));
      next.add(answer(now, servers, false, flaw));
    }
    return next;
  }

  private static State answer(State now, int heard, boolean hasLastValues, Flaw flaw) {
    int lastHeardAtFault = (now.lastHeardAtFault & ~heard) | (now.atFault & heard);
    int suspects =
        flaw == Flaw.TAKES_SILENCE_FOR_HEALTH ? 0 : hasLastValues ? now.recalledAtFault : EVERYONE;
    Sighting seen = sighting(now.beat, heard, now.atFault, suspects);
    boolean tells =
        flaw == Flaw.TELLS_BEFORE_THE_WRITE
            ? seen.fires()
            : PageRules.stateUnder(now.row, seen) == AlertState.FIRING;
    int owed = (now.owed & ~(heard & ~now.atFault)) | (tells ? heard & now.atFault : 0);
    Page write =
        PageRules.next(
            now.row,
            seen,
            flaw == Flaw.ENDS_ON_EVIDENCE_FROM_BEFORE_THE_CLOSE ? 0 : now.writtenAt,
            0);
    Set<Page> pending = new HashSet<>(now.pending);
    if (!write.equals(now.row) && pending.size() < MAX_PENDING) {
      pending.add(write);
    }
    return new State(
        now.beat,
        now.atFault,
        lastHeardAtFault,
        now.recalledAtFault,
        now.row,
        now.writtenAt,
        pending,
        owed);
  }

  /** The suspects are the servers whose last values are at fault, or are lost. */
  private static Sighting sighting(int beat, int heard, int atFault, int suspects) {
    if (heard == 0) {
      return Sighting.unknown(beat);
    } else if ((heard & atFault) != 0) {
      return Sighting.firing(beat, Excused.of(idsOf(~heard)), 2);
    }
    Truth overAll = heard == EVERYONE ? Truth.FALSE : Truth.UNKNOWN;
    Finding fails =
        new Finding(Truth.FALSE, overAll, Page.Waited.NOTHING, 0, Labels.NONE, null, null);
    AlertDecision clear =
        new AlertDecision(AlertState.CLEAR, heard == EVERYONE ? Basis.ALL : Basis.REPORTED, fails);
    return new Sighting(
        beat,
        clear,
        list -> list.among(idsOf(~heard)),
        2,
        excused -> idsOf(~heard & suspects).stream().allMatch(excused::contains));
  }

  private static Set<String> idsOf(int servers) {
    return IntStream.range(0, 2)
        .filter(bit -> (servers >> bit & 1) != 0)
        .mapToObj(bit -> "s" + bit)
        .collect(toSet());
  }
}
