package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.link.AgentAddresses;
import io.leeway.link.Frame;
import io.leeway.link.Moves;
import io.leeway.link.RunClaims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One zone's relays hold a valid credential and misuse it. The bystander is another zone of the
 * same coordinator, whose query must stay bounded at every beat and between beats.
 */
class HostileRelayTest {
  private static final List<String> SITES = List.of("a", "b", "c", "d");
  private static final int BEATS = 10;
  private static final int ANSWERS_PER_BEAT = 4;
  private static final double ESTIMATE_BUDGET = 30;

  private final ScenarioCluster scene = new ScenarioCluster();
  private final List<String> sharingAnOwner =
      SITES.stream().collect(Collectors.groupingBy(scene::ownerOf)).values().stream()
          .filter(sites -> sites.size() > 1)
          .findAny()
          .orElseThrow();
  private final String hostile = sharingAnOwner.get(0);
  private int serial;

  @BeforeEach
  void watchTheBystander() {
    String site = sharingAnOwner.get(1);
    scene.put("bystander", "sum(load{site=\"" + site + "\"}) within 20% every 450ms");
    scene.run(2 * ScenarioCluster.BEAT_US);
  }

  @Test
  void digestsOfInstantsThatNobodyAskedForCauseNoWork() {
    Set<Long> workedOn = new HashSet<>();
    Wiretap tap =
        new Wiretap() {
          @Override
          public void onSent(Host from, Host to, MessageCodec.Message message) {
            if (message instanceof Partial partial) {
              workedOn.add(partial.instantUs());
            }
          }
        };
    scene.world.network().tap(tap);
    followEachDigestWith(
        digest ->
            LongStream.range(1, 300)
                .<Frame>mapToObj(step -> empty(digest, scene.nowUs() + 3_001 * step))
                .toList());

    assertBystanderIsAnswered();
    assertThat(workedOn).hasSize(BEATS * ANSWERS_PER_BEAT);
  }

  @Test
  void aRelayThatKeepsReconnectingAndNeverReportsDelaysNoQueryBeyondItsPins() {
    scene.submit(
        new FleetChange.PinZone(
            hostile, new Pins(new TreeMap<>(Map.of("site", List.of(hostile))))));
    keepReconnectingWithoutDigests();

    assertBystanderIsAnswered();
  }

  @Test
  void norDoesOneOfAZoneWithoutPins() {
    keepReconnectingWithoutDigests();

    assertBystanderIsAnswered();
  }

  private void keepReconnectingWithoutDigests() {
    for (RelayHost relay : scene.world.relaysOf(hostile)) {
      scene
          .world
          .network()
          .corrupt(relay, sent -> sent instanceof Digest ? List.of() : List.of(sent));
      scene.world.timeline().every(100_000, () -> scene.world.network().resetLinks(relay));
    }
  }

  @Test
  void aRelayThatSendsMoreOfEverythingLeavesMemoryFlat() {
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 0, ESTIMATE_BUDGET)));
    // So that it also speaks between a source's retirement and the end of the session.
    scene.put("hostile", "sum(load{site=\"" + hostile + "\"}) within 20% every 450ms");
    followEachDigestWith(
        digest ->
            List.of(
                newListings(),
                withKeys(digest, 10_000),
                manyMoves(digest),
                churn(),
                manyRules(digest)));
    assertBystanderIsAnswered();
    assertBystanderIsAnswered();
    long before = footprint();

    assertBystanderIsAnswered();
    assertBystanderIsAnswered();

    assertThat(footprint()).isLessThan(before + before / 20);
  }

  @Test
  void aRelayThatKeepsCoveringThousandsOfCellsLosesItsSession() {
    scene.put("hostile", "sum(load{site=\"" + hostile + "\"}) within 20%");
    Set<Long> sessions = new HashSet<>();
    followEachDigestWith(
        digest -> {
          sessions.add(digest.session());
          List<Frame> flood = new ArrayList<>(List.of(withKeys(digest, 10_000)));
          flood.addAll(Collections.nCopies(1_000, coveringAgain(digest)));
          return Timetable.DEFAULT.isBeat(digest.instantUs()) ? flood : List.of();
        });

    assertBystanderIsAnswered();

    assertThat(sessions).hasSizeGreaterThan(1);
  }

  private void followEachDigestWith(Function<Digest, List<Frame>> extras) {
    Network.Lie lie =
        sent -> {
          List<MessageCodec.Message> all = new ArrayList<>(List.of(sent));
          if (sent instanceof Digest digest && digest.first()) {
            all.addAll(extras.apply(digest));
          }
          return all;
        };
    scene.world.relaysOf(hostile).forEach(relay -> scene.world.network().corrupt(relay, lie));
  }

  private void assertBystanderIsAnswered() {
    CoordinatorHost asked = scene.world.coordinators().get(0);
    assertThat(scene.run(BEATS * ScenarioCluster.BEAT_US))
        .filteredOn(told -> told.by() == asked && told.answer().query().equals("bystander"))
        .extracting(told -> told.answer().status())
        .containsOnly(Status.BOUNDED)
        .hasSize(BEATS * ANSWERS_PER_BEAT);
  }

  private long footprint() {
    return scene.world.coordinators().stream().mapToLong(Footprint::of).sum();
  }

  private static Digest empty(Digest like, long instantUs) {
    BitSet none = new BitSet();
    Digest.Changes nothing =
        new Digest.Changes(like.changes().plans(), List.of(), Update.encode(List.of()), false, 0);
    return new Digest(
        like.session(),
        like.sentAtUs(),
        instantUs,
        true,
        new Presence(none, new BitSet(), none, none, true),
        List.of(),
        nothing,
        none);
  }

  /** Enough to reach the limit on a zone's addresses before memory is first measured. */
  private AgentAddresses newListings() {
    InetSocketAddress address = scene.world.relaysOf(hostile).get(0).address();
    return new AgentAddresses(
        Stream.generate(() -> new AgentAddresses.Listing("s" + serial++, address))
            .limit(1_000)
            .toList());
  }

  /** Gives the first subject so many keys that have never been seen. */
  private Digest withKeys(Digest like, int keys) {
    List<KeyedValue> values =
        Stream.generate(() -> KeyedValue.of(Key.of("k" + serial++), 1, 1)).limit(keys).toList();
    Update update =
        new Update(
            Math.max(0, like.covered().nextSetBit(0)),
            Updates.Kind.WHOLE,
            new KeyedSummary(values, null),
            List.of(),
            Double.NaN,
            RowCodec.MOST_BITS);
    Digest.Changes changes =
        new Digest.Changes(
            like.changes().plans(), List.of(), Update.encode(List.of(update)), true, 1);
    return new Digest(
        like.session(),
        like.sentAtUs(),
        like.instantUs(),
        false,
        like.presence(),
        like.ranges(),
        changes,
        like.covered());
  }

  private static Digest coveringAgain(Digest like) {
    Digest again = empty(like, like.instantUs());
    return new Digest(
        like.session(),
        like.sentAtUs(),
        like.instantUs(),
        false,
        like.presence(),
        List.of(),
        again.changes(),
        like.covered());
  }

  /** Only a coordinator should send a plan. */
  private static Plan manyRules(Digest digest) {
    List<Plan.NewRule> rules =
        Collections.nCopies(10_000, new Plan.NewRule(0, Rule.exact(Listing.ALL)));
    return new Plan(digest.changes().plans(), new BitSet(), List.of(), 0, rules, null);
  }

  private Moves manyMoves(Digest digest) {
    Moves.OfSource move = new Moves.OfSource(lastSource(), 0, serial, 1, null);
    return new Moves(
        digest.session(), digest.instantUs(), 0, 0, Collections.nCopies(10_000, move), List.of());
  }

  /** Of the zone. It is a new one at each beat. */
  private int lastSource() {
    return zone().size() > 2 ? 2 : 0;
  }

  /** Enrols a made-up source, and retires the last one. */
  private RunClaims churn() {
    List<RunClaim> claims = new ArrayList<>();
    claims.add(
        new RunClaim(new Member("x" + serial++, new TreeMap<>()), 1, 1, scene.nowUs(), false));
    zone().members().stream()
        .skip(2)
        .forEach(madeUp -> claims.add(new RunClaim(madeUp, 1, 1, scene.nowUs(), true)));
    return new RunClaims(claims);
  }

  private Zone zone() {
    return requireNonNull(scene.catalog().rosters().zoneNamed(hostile));
  }
}
