package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadInstantsTest {
  private static final long BEAT_US = 1_800_000_000L;
  private static final long NOW_US = BEAT_US + 500_000;
  private static final long HOUR_US = 3_600_000_000L;

  private final ReadInstants instants = new ReadInstants();

  @Test
  void keepsTheLatestInstantOfEachQueryUntilABeatHasFollowedIt() {
    record("q", BEAT_US + 400_000, NOW_US);
    record("q", BEAT_US + 200_000, NOW_US);
    assertThat(instants.latestUs("q", NOW_US)).isEqualTo(BEAT_US + 400_000);
    assertThat(instants.latestUs("other", NOW_US)).isZero();

    record("other", NOW_US + HOUR_US, NOW_US + HOUR_US);

    assertThat(instants.latestUs("q", NOW_US + HOUR_US)).isZero();
  }

  @Test
  void anInstantThatAWrongClockDatedAheadHoldsUpNoRead() {
    record("q", NOW_US + HOUR_US, NOW_US + HOUR_US);
    assertThat(instants.latestUs("q", NOW_US)).isZero();

    record("q", NOW_US, NOW_US);

    assertThat(instants.latestUs("q", NOW_US)).isEqualTo(NOW_US);
  }

  @Test
  @ExpectedToFail("Bug 211: version 5 cannot record a read")
  void aReadIsRecordedWhileACoordinatorOfVersion5Remains() {
    LoneReplica log = new LoneReplica(Clock.SYSTEM);
    log.replica.propose(new Announce("old", "o:1", "o:2", Versions.V6 - 1));
    log.replica.propose(new Announce("new", "n:1", "n:2"));
    commit(log);

    log.replica.propose(new RecordRead("q", NOW_US));
    commit(log);

    assertThat(log.replica.catalog().readInstants().latestUs("q", NOW_US)).isEqualTo(NOW_US);
  }

  private static void commit(LoneReplica log) {
    log.replica.poll(NOW_US);
    log.appended.forEach(entry -> log.replica.onEntry(0, entry));
    log.appended.clear();
  }

  private void record(String query, long instantUs, long stampUs) {
    instants.record(new RecordRead(query, instantUs), stampUs, Timetable.DEFAULT);
  }
}
