package io.leeway.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SourceTableTest {
  private final SourceTable sourceTable = new SourceTable();

  @Test
  void aKeyThatLostTheRaceToEnrolIsNoLongerServed() {
    SourceState state = requireNonNull(sourceTable.admit("s", 0));
    Hello hello = new Hello("s", 1, 0, false, new TreeMap<>(), List.of());
    Incarnation own = runOf(hello, 7);
    state.replaceIncarnation(own, 0, Timetable.DEFAULT);
    assertThat(state.saidHelloWithOtherKey(8)).isTrue();
    state.replaceIncarnation(runOf(hello, 8), 0, Timetable.DEFAULT);
    state.onHeard(0, 10);
    state.noteLeaving(true);

    List<Enrolled> roster =
        List.of(new Enrolled("s", own.fingerprint(), Limits.NONE, List.of(), 7, 0));
    sourceTable.assign(roster, 20);

    assertThat(state.incarnation()).isNull();
    assertThat(List.of(0L, 7L, 8L)).filteredOn(state::admits).containsExactly(0L, 7L);
  }

  @Test
  void aRunThatReturnsAfterItsTwinWasForgottenIsSoonTrustedAgain() {
    Timetable timetable = Timetable.DEFAULT;
    Hello own = new Hello("s", 1, 0, false, new TreeMap<>(), List.of());
    Hello other = new Hello("s", 2, 0, false, new TreeMap<>(Map.of("pool", "b")), List.of());
    Incarnation run = runOf(own, 0);
    SourceState state = requireNonNull(sourceTable.admit("s", 0));
    state.replaceIncarnation(run, 0, timetable);
    state.replaceIncarnation(runOf(other, 0), 0, timetable);
    sourceTable.onOwnerChanged(10);
    sourceTable.assign(List.of(new Enrolled("s", run.fingerprint(), Limits.NONE)), 10);

    state.detectDuplicate(run.id(), 20, timetable);
    state.replaceIncarnation(run, 20, timetable);
    long laterUs = 3 * timetable.leaseUs();
    state.detectDuplicate(run.id(), laterUs, timetable);

    assertThat(state.isTrusted(run.id(), laterUs)).isTrue();
  }

  private static Incarnation runOf(Hello hello, long salt) {
    Member member = new Member("s", hello.labels(), Limits.NONE, MemberMetrics.of(List.of()), salt);
    return Incarnation.of(hello, member, List.of());
  }
}
