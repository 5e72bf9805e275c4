package io.leeway.coordinator.zone;

import static io.leeway.coordinator.ScriptedRelay.update;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.LoneReplica;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A digest of a few bytes can speak of every cell, so a zone's digests have a budget of work. */
class DigestBudgetTest {
  private static final int KEYS = 10_000;
  private static final int FLOOD = 2_000;

  /** The ways in which a small digest can cause work for each cell of a subject. */
  enum Trick {
    COVER,
    SCALE,
    CHANGE
  }

  private final Roster roster =
      Roster.EMPTY.withZone(1, 0, "a", List.of(new Member("s", new TreeMap<>())));

  private final OwnedZone zone =
      new OwnedZone(
          0,
          ReportTimes.SPREAD_US,
          () -> 1,
          source -> false,
          source -> false,
          new ListedSources(),
          new Decisions("c1", new LoneReplica(Clock.SYSTEM).replica),
          0);
  private final List<KeyedValue> values =
      IntStream.range(0, KEYS).mapToObj(key -> KeyedValue.of(Key.of("k" + key), 1, 1)).toList();

  @ParameterizedTest
  @EnumSource
  void aFloodOfSmallDigestsEndsTheSessionAndTheNextHasNoFreshBudget(Trick trick) {
    ScriptedRelay relay = withFullSubjects(1);
    ScriptedRelay next = withFullSubjects(1);
    Digest digest = digestOf(trick, relay);

    assertThatThrownBy(
            () -> IntStream.range(0, FLOOD).forEach(unused -> zone.read(relay.session, digest, 0)))
        .isInstanceOf(MalformedMessageException.class);
    assertThatThrownBy(() -> zone.read(next.session, digest, 0))
        .isInstanceOf(MalformedMessageException.class);
    zone.read(next.session, digest, Timetable.DEFAULT.beatUs());
  }

  @Test
  void theLargestZoneCanScaleAndCoverEveryCellAtEveryBeatAndThenCoverThemAgain() {
    int subjects = Layout.MAX_CELLS / KEYS;
    ScriptedRelay relay = withFullSubjects(subjects);
    List<Digest.ScaleFactor> factors =
        IntStream.range(0, subjects).mapToObj(number -> new Digest.ScaleFactor(number, 1)).toList();

    for (long nowUs = 0;
        nowUs < 5 * Timetable.DEFAULT.beatUs();
        nowUs += Timetable.DEFAULT.beatUs()) {
      zone.read(relay.session, relay.digest(nowUs, true, relay.everyone(), factors), nowUs);
      zone.read(relay.session, relay.digest(nowUs, false, relay.everyone(), List.of()), nowUs);
    }
  }

  private ScriptedRelay withFullSubjects(int subjects) {
    ScriptedRelay relay = new ScriptedRelay(roster, 0);
    for (int query = 0; query < subjects; query++) {
      ResolvedTerm term = Fixtures.resolve("topk(1, sum by (k) (m" + query + "))");
      relay.say(0, true, update(relay.add(term, new Slack(new HalfWidth(1, false), null)), values));
    }
    return relay;
  }

  private static Digest digestOf(Trick trick, ScriptedRelay relay) {
    Update nothing =
        new Update(0, Updates.Kind.CHANGES, KeyedSummary.EMPTY, List.of(), Double.NaN, 1);
    Digest digest =
        switch (trick) {
          case COVER -> relay.digest(0, true, relay.everyone(), List.of());
          case SCALE ->
              relay.digest(0, true, relay.everyone(), List.of(new Digest.ScaleFactor(0, 1)));
          case CHANGE -> relay.digest(0, true, relay.everyone(), List.of(), nothing);
        };
    digest.covered().set(0, trick == Trick.COVER);
    return digest;
  }
}
