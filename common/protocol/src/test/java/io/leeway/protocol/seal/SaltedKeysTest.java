package io.leeway.protocol.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.seal.Site.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** One id can have several keys, and each packet says truly which of them sealed it. */
class SaltedKeysTest {
  private static final Datagram WORD = new StandbyReply("s");

  private final KeyRing zone = KeyRing.random();
  private final Site site = new Site();
  private final Host relay = site.relay(1, () -> zone);
  private final AtomicReference<KeyRing> own = new AtomicReference<>(zone.forSource("s", 7));
  private final Host agent = site.agent(2, "s", own::get);

  @Test
  void aKeyKeepsItsSaltInItsFile() {
    KeyRing keys = zone.forSource("s", 7);
    assertThat(KeyRing.parse(keys.text())).isEqualTo(keys);
  }

  @Test
  void aKeyCannotPassForOneWithAnotherSaltOrWithNone() {
    for (long salt : List.of(7L, 0L)) {
      KeyRing disguised = new KeyRing(zone.forSource("s", 8).keys(), Map.of(), salt);
      site.agent(3, "s", () -> disguised).tell(relay, WORD);
    }

    assertThat(relay.delivered).isEmpty();
    assertThat(relay.refused).isEqualTo(2);
  }

  @Test
  void aRelayThatHasJustStartedReachesAnAgentOnceItHasTheRoster() {
    relay.tell(agent, WORD);
    assertThat(agent.delivered).isEmpty();

    site.enrolledSalt = 7;
    relay.tell(agent, WORD);
    assertThat(agent.delivered).containsExactly(WORD);
  }

  @Test
  void anAgentThatIsGivenAnotherKeyIsHeardAndAnsweredAtOnce() {
    for (long salt : List.of(7L, 0L, 9L)) {
      own.set(zone.forSource("s", salt));
      agent.tell(relay, WORD);
      relay.tell(agent, WORD);
    }

    assertThat(relay.delivered).hasSize(3);
    assertThat(agent.delivered).hasSize(3);
  }

  @Test
  void aRecordingOfAnotherKeyIsNotBelievedAndEndsNoSession() {
    site.agent(3, "s", () -> zone.forSource("s", 8)).tell(relay, WORD);
    List<Site.Flight> recorded = List.copyOf(site.recording);
    agent.tell(relay, WORD);

    site.inject(recorded);
    int packets = site.recording.size();
    agent.tell(relay, WORD);

    assertThat(relay.delivered).hasSize(3);
    assertThat(site.recording).hasSize(packets + 1);
  }
}
