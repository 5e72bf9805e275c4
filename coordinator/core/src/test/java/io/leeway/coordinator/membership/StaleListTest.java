package io.leeway.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StaleListTest {
  @Test
  void aRunThatHasSinceBeenGivenItsIdIsNotMissedBesideItsOwnRecord() {
    Member server = new Member("s", new TreeMap<>(Map.of("site", "a")));
    UndescribedRun refused =
        new UndescribedRun(
            server.withMetrics(MemberMetrics.of(List.of("load"))), RunState.ID_TAKEN);
    Roster roster = Roster.EMPTY.withZone(1, 0, "a", List.of(server));

    UndescribedMembers members =
        UndescribedMembers.of(Map.of(0, UndescribedRuns.of(List.of(refused))), roster, id -> false);

    assertThat(members.areMissedBy(Query.parse("sum(load) within 1").expression())).isFalse();
  }

  @Test
  void aRunIsNotHandedOnByListsBetweenBeatsThatOvertakeEachBeatsOwn() {
    Timetable timetable = Timetable.DEFAULT;
    Member server = new Member("s", new TreeMap<>());
    UndescribedRun run = new UndescribedRun(server, RunState.JOINING);
    ZoneLists lists = new ZoneLists();
    lists.learn(0, 0, UndescribedRuns.of(List.of(run)), timetable);
    long beatUs = timetable.beatUs();

    lists.learn(0, beatUs + 225_000, UndescribedRuns.NONE.asAddition(), timetable);
    lists.learn(0, beatUs, UndescribedRuns.NONE, timetable);
    lists.learn(0, beatUs + 450_000, UndescribedRuns.NONE.asAddition(), timetable);

    assertThat(lists.at(beatUs + 225_000)).containsOnlyKeys(0);
    assertThat(lists.at(beatUs + 450_000)).isEmpty();
  }
}
