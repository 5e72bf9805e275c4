package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.ScriptedRelay;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelaySessionTest {
  @Test
  void aPositionThatIsGivenToAnotherSourceMeansNobodyUntilTheRelayHasFollowed() {
    ScriptedRelay relay = new ScriptedRelay(rosterOf(1, "a", "b"), 0);
    Zone next = rosterOf(2, "a", "c").zones().get(0);

    relay.session.reassign(next);
    relay.say(1_000, true);
    assertThat(relay.session.hasAgreedOccupant(0)).isTrue();
    assertThat(relay.session.hasAgreedOccupant(1)).isFalse();

    relay.follow(next);
    relay.say(2_000, true);
    assertThat(relay.session.hasAgreedOccupant(1)).isTrue();
    assertThat(relay.session.hasAgreedOccupant(2)).isFalse();
  }

  private static Roster rosterOf(long version, String... ids) {
    return Roster.EMPTY.withZone(
        version, 0, "z", Stream.of(ids).map(id -> new Member(id, new TreeMap<>())).toList());
  }
}
