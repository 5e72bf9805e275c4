package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.seal.Packet.Encryption;
import io.leeway.protocol.seal.Site.Flight;
import io.leeway.protocol.seal.Site.Host;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacketCodecTest {
  private static final long BEAT_US = 1_800_000;
  private static final InetSocketAddress ATTACKER = Site.address(666);

  private final KeyRing zone = KeyRing.random();
  private final Site site = new Site();
  private final Host relay = site.relay(1, () -> zone);
  private final Host agent = agent(10);

  @Test
  void meetingCostsTwoPacketsAndNothingAfterwards() {
    agent.tell(relay, report(1));
    assertThat(site.recording).hasSize(3);
    relay.tell(agent, ask(2));
    agent.tell(relay, report(2));

    assertThat(site.recording).hasSize(5);
    assertThat(relay.delivered).containsExactly(report(1), report(2));
    assertThat(agent.delivered).containsExactly(ask(2));
  }

  /** Bug 5360. */
  @Test
  void eachHelloOfAnAgentThatGetsNoRepliesIsToldOfOnce() {
    Hello hello = new Hello("s1", 1, 0, false, new TreeMap<>(), List.of());
    for (int attempt = 0; attempt < 3; attempt++) {
      agent.codec.send(relay.address, hello);
      Site.Flight sent = site.inFlight.remove();
      site.deliver(sent);
      site.deliver(sent);
      site.inFlight.clear();
    }

    assertThat(relay.delivered).isEmpty();
    assertThat(site.challenged).containsExactly(hello, hello, hello);
  }

  /** A standby that restarts may have a new address, and each standby asks agents to answer. */
  @Test
  void standbysDoNotCostAnAgentItsSessionWithTheActiveRelay() {
    agent.tell(relay, report(0));
    for (int beat = 1; beat <= 10; beat++) {
      site.relay(100 + beat, () -> zone).tell(agent, new StandbyReply("s1"));
      site.recording.clear();
      agent.tell(relay, report(beat));
      assertThat(site.recording).hasSize(1);
    }
  }

  @Test
  void aPacketDoesNotShowItsDatagram() {
    long instantUs = 1_800_000_123_456_789L;
    String plain = new String(Datagram.WIRE.encode(ask(instantUs)), ISO_8859_1);
    String instant = plain.substring(plain.indexOf("s1") + 2).substring(0, 6);
    assertThat(new String(Datagram.WIRE.encode(report(instantUs)), ISO_8859_1)).contains(instant);

    agent.tell(relay, report(instantUs));
    relay.tell(agent, ask(instantUs));

    assertThat(relay.delivered).containsExactly(report(instantUs));
    assertThat(agent.delivered).containsExactly(ask(instantUs));
    assertThat(site.recording)
        .noneMatch(flight -> new String(flight.bytes(), ISO_8859_1).contains(instant));
  }

  @Test
  void clonesThatRepeatANumberDoNotShareAKeystream() {
    byte[] one = sealed(1, 2, 3, report(4), Encryption.KEY_PER_SOURCE);
    byte[] other = sealed(1, 2, 3, report(5), Encryption.KEY_PER_SOURCE);

    long differing = IntStream.range(0, one.length - 16).filter(i -> one[i] != other[i]).count();
    assertThat(differing).isGreaterThan(5);
  }

  @Test
  void anAgentThatDoesNotEncryptIsRefused() {
    byte[] clear = sealed(1, 0, 1, report(1), Encryption.KEY_PER_PACKET);
    clear[0] = (byte) 0x80;

    assertThatThrownBy(
            () ->
                Packet.open(
                    ByteBuffer.wrap(clear), Side.RELAY, zone.forSource("s1"), new PacketCipher()))
        .hasMessageContaining("older than protocol version 11");
  }

  @Test
  void anAgentOfVersion12IsHeardAndIsAnsweredInItsOwnWay() {
    KeyRing key = zone.forSource("s1");
    InetSocketAddress old = Site.address(20);
    Encryption its = Encryption.KEY_PER_PACKET;
    site.deliver(new Flight(old, relay.address, sealed(1, 0, 1, report(1), its)));
    Packet challenge =
        Packet.open(
            ByteBuffer.wrap(site.inFlight.remove().bytes()), Side.SOURCE, key, new PacketCipher());

    site.deliver(
        new Flight(old, relay.address, sealed(2, challenge.senderNonce(), 1, report(1), its)));
    relay.codec.send(old, ask(2));
    Packet answer =
        Packet.open(
            ByteBuffer.wrap(site.inFlight.remove().bytes()), Side.SOURCE, key, new PacketCipher());

    assertThat(relay.delivered).containsExactly(report(1));
    assertThat(List.of(challenge.encryption(), answer.encryption())).containsOnly(its);
    assertThat(Datagram.WIRE.decode(answer.body())).isEqualTo(ask(2));
  }

  @Test
  void theCloneOfARunningMachineIsHeardAtOnce() {
    converse(relay, agent, 3);
    KeyRing key = zone.forSource("s1");
    Flight next = heldBack(agent, relay, report(3));
    Packet original =
        Packet.open(ByteBuffer.wrap(next.bytes()), Side.RELAY, key, new PacketCipher());
    site.inject(List.of(next));
    relay.delivered.clear();
    InetSocketAddress clone = Site.address(20);

    byte[] sameNumber =
        sealed(
            original.senderNonce(),
            original.receiverNonce(),
            original.number(),
            report(4),
            Encryption.KEY_PER_SOURCE);
    site.deliver(new Flight(clone, relay.address, sameNumber));
    assertThat(site.inFlight).as("a challenge").hasSize(1);
    Packet challenge =
        Packet.open(
            ByteBuffer.wrap(site.inFlight.remove().bytes()), Side.SOURCE, key, new PacketCipher());
    site.deliver(
        new Flight(
            clone,
            relay.address,
            sealed(7, challenge.senderNonce(), 1, report(4), Encryption.KEY_PER_SOURCE)));
    agent.tell(relay, report(5));

    assertThat(relay.delivered).containsExactly(report(4), report(5));
  }

  @Test
  void theLargestDatagramFitsAnIpv6Packet() {
    Packet largest = new Packet(1, 2, 3, ByteBuffer.allocate(Datagram.MAX_BYTES));
    assertThat(40 + 8 + largest.seal(Side.SOURCE, zone, new PacketCipher()).length)
        .isLessThanOrEqualTo(1_500);
    assertThat(
            40 + 8 + largest.seal(Side.SOURCE, zone.forSource("s1", 7), new PacketCipher()).length)
        .isLessThanOrEqualTo(1_500);
  }

  @Test
  void aPacketWithAnyBitChangedOrCutShortIsRefusedInSilence() {
    agent.tell(relay, report(1));
    Flight genuine = heldBack(agent, relay, report(2));
    List<Flight> forgeries = new ArrayList<>();
    for (int bit = 0; bit < 8 * genuine.bytes().length; bit++) {
      byte[] changed = genuine.bytes().clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      forgeries.add(new Flight(agent.address, relay.address, changed));
      forgeries.add(new Flight(agent.address, relay.address, Arrays.copyOf(changed, bit / 8)));
    }
    forgeries.add(new Flight(agent.address, relay.address, Datagram.WIRE.encode(report(2))));

    assertThat(site.inject(forgeries)).isEmpty();
    assertThat(relay.refused).isEqualTo(forgeries.size());
    site.inject(List.of(genuine));
    assertThat(relay.delivered).containsExactly(report(1), report(2));
  }

  /** The first packet of a session has no window to be checked against. */
  @ParameterizedTest
  @ValueSource(longs = {-5, -64, Long.MIN_VALUE})
  void aSessionCannotBeginWithANegativeNumber(long number) {
    agent.tell(relay, report(1));
    KeyRing key = zone.forSource("s2");
    Host rogue = site.agent(11, "s2", () -> key);
    Flight greeting = heldBack(rogue, relay, new ReportRequest("s2", 0, false));
    Flight challenge = site.inject(List.of(greeting.from(ATTACKER))).get(0);
    long offer =
        Packet.open(ByteBuffer.wrap(challenge.bytes()), Side.SOURCE, key, new PacketCipher())
            .senderNonce();
    byte[] body = Datagram.WIRE.encode(new ReportRequest("s2", 0, false));
    byte[] first =
        new Packet(1, offer, number, ByteBuffer.wrap(body))
            .seal(Side.SOURCE, key, new PacketCipher());

    site.inject(List.of(new Flight(ATTACKER, relay.address, first)));
    agent.tell(relay, report(2));

    assertThat(relay.refused).isEqualTo(1);
    assertThat(relay.delivered).containsExactly(report(1), report(2));
  }

  @Test
  void aKeySpeaksForNoOtherSourceAndNoOtherZone() {
    site.agent(11, "s1", () -> zone.forSource("s2")).tell(relay, report(1));
    site.agent(12, "s1", () -> KeyRing.random().forSource("s1")).tell(relay, report(1));
    site.agent(13, "s2", () -> zone.forSource("s2")).tell(relay, report(1));
    site.relay(2, KeyRing::random).tell(agent, ask(1));

    assertThat(relay.refused + agent.refused).isEqualTo(4);
    assertThat(site.recording).as("nothing is answered").hasSize(4);
  }

  @Test
  void forgeriesTakeUpNoRoomAndGenuineSourcesOnlySoMuch() {
    for (int i = 0; i < 3 * Site.MAX_SOURCES; i++) {
      site.agent(20, "x" + i, KeyRing::random).tell(relay, new ReportRequest("x" + i, 0, false));
    }
    assertThat(((ZonePacketCodec) relay.codec).sourcesKnown()).isZero();
    for (int i = 0; i < 3 * Site.MAX_SOURCES; i++) {
      String id = "x" + i;
      site.agent(20, id, () -> zone.forSource(id)).tell(relay, new ReportRequest(id, 0, false));
    }
    assertThat(((ZonePacketCodec) relay.codec).sourcesKnown()).isEqualTo(Site.MAX_SOURCES);
  }

  @Test
  void aReplayIsRefusedInSilenceFromAnyAddress() {
    List<Flight> recorded = converse(relay, agent, 100);

    assertThat(site.inject(recorded)).isEmpty();
    assertThat(site.inject(recorded.stream().map(f -> f.from(ATTACKER)).toList())).isEmpty();

    assertThat(relay.delivered).hasSize(100);
    assertThat(agent.delivered).hasSize(100);
  }

  @Test
  void aReplayTooOldToBeToldFromAClonesPacketIsChallengedOnceAndDeliversNothing() {
    List<Flight> old =
        converse(relay, agent, 300).stream().limit(20).map(f -> f.from(ATTACKER)).toList();

    assertThat(bytesOf(site.inject(old))).isPositive().isLessThan(bytesOf(old) / 2);
    assertThat(site.inject(old)).isEmpty();
    assertThat(relay.delivered).hasSize(300);
  }

  @Test
  void aReflectionIsRefusedInSilence() {
    List<Flight> recorded = converse(relay, agent, 3);

    assertThat(site.inject(recorded.stream().map(f -> f.from(f.to()).to(f.from())).toList()))
        .isEmpty();
    assertThat(relay.refused + agent.refused).isEqualTo(recorded.size());
  }

  @Test
  void anAgentsLastRunCannotSpeakEvenInPacketsThatWereHeldBack() {
    List<Flight> recorded = converse(relay, agent, 3);
    Flight heldBack = heldBack(agent, relay, report(50));
    Host restarted = agent(11);
    restarted.tell(relay, report(4));
    site.agent(10, "gone", KeyRing::random);
    relay.delivered.clear();

    assertThat(site.inject(recorded)).isEmpty();
    site.inject(List.of(heldBack));
    restarted.tell(relay, report(5));
    assertThat(relay.delivered).containsExactly(report(5));
  }

  @Test
  void afterBothEndsRestartARecordingDeliversNothingAndIsChallengedOnlyOnce() {
    List<Flight> recorded = converse(relay, agent, 10);
    Host newRelay = site.relay(1, () -> zone);
    Host newAgent = agent(10);

    List<Flight> replies = site.inject(recorded);
    assertThat(newRelay.delivered).isEmpty();
    assertThat(newAgent.delivered).isEmpty();
    assertThat(replies).hasSizeLessThanOrEqualTo(recorded.size());
    assertThat(bytesOf(replies)).isLessThan(bytesOf(recorded));
    assertThat(site.inject(recorded)).isEmpty();

    newAgent.tell(newRelay, report(11));
    assertThat(newRelay.delivered).containsExactly(report(11));
  }

  @Test
  void whatWasSentToOneRelayIsWorthlessAtTheOther() {
    Host standby = site.relay(2, () -> zone);
    List<Flight> recorded = converse(relay, agent, 3);

    site.inject(recorded.stream().map(f -> f.from(ATTACKER).to(standby.address)).toList());
    assertThat(standby.delivered).isEmpty();
  }

  @Test
  void aChallengeBorrowedFromTheOtherRelayCannotKeepAnAgentSending() {
    Host standby = site.relay(2, () -> zone);
    converse(relay, agent, 1);
    Flight latest = heldBack(agent, relay, report(1));
    int resends = 0;
    for (; resends < 10; resends++) {
      site.deliver(latest.to(standby.address));
      site.deliver(site.inFlight.remove());
      if (site.inFlight.isEmpty()) {
        break;
      }
      latest = site.inFlight.remove();
      standby = site.relay(2, () -> zone);
    }
    assertThat(resends).isEqualTo(2);

    agent.tell(relay, report(2));
    assertThat(relay.delivered).endsWith(report(2));
  }

  @Test
  void aCopyThatOvertakesAnAskDoesNotRedirectTheAgent() {
    converse(relay, agent, 1);
    Flight genuine = heldBack(relay, agent, ask(2));

    site.inject(List.of(genuine.from(ATTACKER)));
    assertThat(agent.delivered).containsExactly(ask(0));
    site.inject(List.of(genuine));
    assertThat(agent.delivered).containsExactly(ask(0), ask(2));
  }

  @Test
  void aRelayThatHasNeverMetTheAgentTakesOverWithoutLosingItsFirstAsk() {
    converse(relay, agent, 1);
    Host standby = site.relay(2, () -> zone);

    standby.tell(agent, ask(7));
    agent.tell(standby, report(7));
    assertThat(agent.delivered).endsWith(ask(7));
    assertThat(standby.delivered).containsExactly(report(7));
  }

  @Test
  void aTwinThatIsAliveIsStillHeard() {
    Host twin = agent(11);
    for (int beat = 0; beat < 5; beat++) {
      agent.tell(relay, report(beat));
      twin.tell(relay, report(beat));
    }
    assertThat(relay.delivered).hasSize(10);
  }

  @Test
  void bothEndsMayBeginAtOnce() {
    agent.codec.send(relay.address, report(1));
    relay.codec.send(agent.address, ask(1));
    site.settle();

    assertThat(relay.delivered).containsExactly(report(1));
    assertThat(agent.delivered).containsExactly(ask(1));
  }

  @Test
  void packetsMayArriveOutOfOrder() {
    converse(relay, agent, 1);
    List<Flight> flights = new ArrayList<>();
    for (int i = 0; i < 64; i++) {
      flights.add(heldBack(agent, relay, report(i)));
    }
    Collections.reverse(flights);

    site.inject(flights);
    assertThat(relay.delivered).hasSize(1 + 64);
  }

  @Test
  void eitherEndMayTakeEachStepOfARotationFirst() {
    KeyRing.Key old = zone.keys().get(0);
    KeyRing.Key next = KeyRing.Key.random(2);
    AtomicReference<KeyRing> atRelay = new AtomicReference<>(zone);
    AtomicReference<KeyRing> atAgent = new AtomicReference<>(zone);
    for (boolean relayFirst : List.of(true, false)) {
      atRelay.set(zone);
      atAgent.set(zone);
      Host rotating = site.relay(3, atRelay::get);
      Host source = site.agent(12, "s1", new SourceKeys(atAgent::get, "s1"));
      for (var keys : List.of(List.of(old, next), List.of(next, old), List.of(next))) {
        for (var end : relayFirst ? List.of(atRelay, atAgent) : List.of(atAgent, atRelay)) {
          end.set(KeyRing.parse(new KeyRing(keys).text()));
          converse(rotating, source, 1);
        }
      }
      agent.tell(rotating, report(9));
      assertThat(rotating.delivered).hasSize(6);
      assertThat(source.delivered).hasSize(6);
      assertThat(rotating.refused).as("the old key").isOne();
    }
  }

  @Test
  void aServerThatSleptThroughTwoStepsOfARotationIsStillHeardAndAnswered() {
    KeyRing switched = new KeyRing(List.of(KeyRing.Key.random(2), zone.inUse()));
    Host rotating = site.relay(3, () -> switched);

    converse(rotating, agent, 1);

    assertThat(rotating.delivered).hasSize(1);
    assertThat(agent.delivered).hasSize(1);
    assertThat(agent.refused).as("its cue to renew its key").isOne();
  }

  /** Whatever is lost, replayed or restarted, only a sender can make a datagram arrive again. */
  @Property(tries = 200)
  void nothingIsDeliveredThatItsSenderDidNotJustSend(@ForAll long seed) {
    Random random = new Random(seed);
    List<Host> hosts = new ArrayList<>(List.of(site.relay(1, () -> zone), agent(10)));
    for (int turn = 0; turn < 100; turn++) {
      switch (random.nextInt(5)) {
        case 0 -> hosts.set(0, site.relay(1, () -> zone));
        case 1 -> hosts.set(1, agent(10));
        default -> {}
      }
      site.nowUs += BEAT_US;
      hosts.forEach(host -> host.delivered.clear());
      List<Flight> recorded = site.recording;
      for (int i = 0; i < 5 && !recorded.isEmpty(); i++) {
        site.deliver(recorded.get(random.nextInt(recorded.size())).from(ATTACKER));
      }
      site.inFlight.clear();
      assertThat(hosts).allMatch(host -> host.delivered.isEmpty());

      int sender = random.nextInt(2);
      hosts.get(sender).tell(hosts.get(1 - sender), ask(turn));
      assertThat(hosts.get(1 - sender).delivered).containsExactly(ask(turn));
    }
    site.recording.clear();
  }

  private Host agent(int port) {
    return site.agent(port, "s1", () -> zone.forSource("s1"));
  }

  private List<Flight> converse(Host asker, Host source, int beats) {
    for (int beat = 0; beat < beats; beat++) {
      source.tell(asker, report(beat));
      asker.tell(source, ask(beat));
    }
    return List.copyOf(site.recording);
  }

  private Flight heldBack(Host from, Host to, Datagram datagram) {
    from.codec.send(to.address, datagram);
    return site.inFlight.remove();
  }

  private byte[] sealed(
      long senderNonce, long receiverNonce, long number, Datagram datagram, Encryption encryption) {
    ByteBuffer body = ByteBuffer.wrap(Datagram.WIRE.encode(datagram));
    return new Packet(senderNonce, receiverNonce, number, body, Packet.KEY_IN_USE, encryption)
        .seal(Side.SOURCE, zone.forSource("s1"), new PacketCipher());
  }

  private static int bytesOf(List<Flight> flights) {
    return flights.stream().mapToInt(flight -> flight.bytes().length).sum();
  }

  private static Report report(long instantUs) {
    return new Report("s1", 1, 0, instantUs, 0, false, false, List.of());
  }

  private static ReportRequest ask(long instantUs) {
    return new ReportRequest("s1", instantUs, false);
  }
}
