package io.leeway.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTableTest {
  private final SourceTable sourceTable = new SourceTable();

  /** With no coordinator, a relay's roster requests wait, and the roster can change meanwhile. */
  @Test
  void aRetiredSourceAppliesAgainOnlyIfItIsHeardAfterwards() {
    Incarnation run =
        Incarnation.of(new Hello("s", 1, 0, false, new TreeMap<>(), List.of()), List.of(), 0);
    sourceTable.assign(List.of(new Enrolled("s", run.fingerprint(), Limits.NONE)), 0);
    SourceState state = requireNonNull(sourceTable.find("s"));
    state.replaceIncarnation(run, 0, Timetable.DEFAULT);
    state.onHeard(0, 10);

    sourceTable.assign(List.of(), 20);
    assertThat(sourceTable.rosterRequests(List.of(), 0, 20).joining()).isEmpty();

    state.onHeard(0, 30);
    assertThat(sourceTable.rosterRequests(List.of(), 20, 30).joining())
        .containsExactly(run.member());
  }

  @Test
  void aKeyThatLostTheRaceToEnrolCanNeitherRelabelNorRetireTheSource() {
    SourceState state = requireNonNull(sourceTable.admit("s", 0));
    Hello hello = new Hello("s", 1, 0, false, new TreeMap<>(), List.of());
    Incarnation own = Incarnation.of(hello, List.of(), 7);
    state.replaceIncarnation(own, 0, Timetable.DEFAULT);
    assertThat(state.saidHelloWithOtherKey(8)).isTrue();
    state.replaceIncarnation(Incarnation.of(hello, List.of(), 8), 0, Timetable.DEFAULT);
    state.onHeard(0, 10);
    state.noteLeaving(true);

    List<Enrolled> roster =
        List.of(new Enrolled("s", own.fingerprint(), Limits.NONE, List.of(), 7, 0));
    sourceTable.assign(roster, 20);

    assertThat(sourceTable.rosterRequests(roster, 0, 20).split()).isEmpty();
    assertThat(List.of(0L, 7L, 8L)).filteredOn(state::admits).containsExactly(0L, 7L);
  }

  @Test
  void anAgentWithAnotherKeyIsATwinThatNeedsAStandInIfItsLabelsDiffer() {
    Timetable timetable = Timetable.DEFAULT;
    Hello alike = new Hello("s", 1, 0, false, new TreeMap<>(), List.of());
    Hello unlike = new Hello("s", 2, 0, false, new TreeMap<>(Map.of("pool", "b")), List.of());
    long fingerprint = Incarnation.of(alike, List.of(), 7).fingerprint();
    sourceTable.assign(List.of(new Enrolled("s", fingerprint, Limits.NONE, List.of(), 7, 0)), 0);
    SourceState state = requireNonNull(sourceTable.find("s"));

    state.onOtherKey(alike, 10, timetable);
    assertThat(sourceTable.unlikeTwins(timetable, 10, 10)).isEmpty();

    state.onOtherKey(unlike, 20, timetable);
    assertThat(sourceTable.unlikeTwins(timetable, 20, 20))
        .anyMatch(twin -> twin.labels().equals(unlike.labels()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aRelaysOwnEarlierApplicationDoesNotOvertakeTheNewestLabels(String newest) {
    List<Incarnation> runs = List.of(run(1, "a"), run(2, "b"), run(3, newest));
    sourceTable.assign(List.of(new Enrolled("s", runs.get(0).fingerprint(), Limits.NONE)), 0);
    SourceState state = requireNonNull(sourceTable.find("s"));
    runs.forEach(run -> state.replaceIncarnation(run, 0, Timetable.DEFAULT));

    List<Enrolled> roster = List.of(new Enrolled("s", runs.get(1).fingerprint(), Limits.NONE));
    sourceTable.onOwnerChanged(10);
    sourceTable.assign(roster, 10);

    assertThat(sourceTable.unansweredRelabellings(roster, 0)).containsExactly(state);
    assertThat(state.incarnation()).isEqualTo(runs.get(2));
  }

  @Test
  void aRunThatReturnsAfterItsTwinWasForgottenIsSoonTrustedAgain() {
    Timetable timetable = Timetable.DEFAULT;
    Hello own = new Hello("s", 1, 0, false, new TreeMap<>(), List.of());
    Hello other = new Hello("s", 2, 0, false, new TreeMap<>(Map.of("pool", "b")), List.of());
    Incarnation run = Incarnation.of(own, List.of(), 0);
    SourceState state = requireNonNull(sourceTable.admit("s", 0));
    state.replaceIncarnation(run, 0, timetable);
    state.replaceIncarnation(Incarnation.of(other, List.of(), 0), 0, timetable);
    sourceTable.onOwnerChanged(10);
    sourceTable.assign(List.of(new Enrolled("s", run.fingerprint(), Limits.NONE)), 10);

    state.detectDuplicate(run.id(), 20, timetable);
    state.replaceIncarnation(run, 20, timetable);
    long laterUs = 3 * timetable.leaseUs();
    state.detectDuplicate(run.id(), laterUs, timetable);

    assertThat(state.isTrusted(run.id(), laterUs)).isTrue();
  }

  @Test
  void onlyNewsOfTheRosterOrOfAnAddressNeedsABatch() {
    Incarnation run =
        Incarnation.of(new Hello("s", 1, 0, false, new TreeMap<>(), List.of()), List.of(), 0);
    List<Enrolled> roster = List.of(new Enrolled("s", run.fingerprint(), Limits.NONE));
    sourceTable.assign(roster, 0);
    SourceState state = requireNonNull(sourceTable.find("s"));
    state.replaceIncarnation(run, 0, Timetable.DEFAULT);
    sourceTable.locate(state, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), 0);
    assertThat(sourceTable.isSettled()).isFalse();

    sourceTable.takeUnsentAddresses();
    assertThat(sourceTable.isSettled()).isTrue();
    assertThat(state.agreesWith(roster)).isTrue();
    assertThat(state.agreesWith(List.of(new Enrolled("s", run.fingerprint() + 1, Limits.NONE))))
        .isFalse();

    state.noteLeaving(true);
    sourceTable.admit("newcomer", 0);
    assertThat(state.agreesWith(roster)).isFalse();
    assertThat(sourceTable.isSettled()).isFalse();
  }

  private static Incarnation run(long number, String pool) {
    Hello hello = new Hello("s", number, 0, false, new TreeMap<>(Map.of("pool", pool)), List.of());
    return Incarnation.of(hello, List.of(), 0);
  }
}
