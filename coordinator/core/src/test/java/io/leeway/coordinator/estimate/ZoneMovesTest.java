package io.leeway.coordinator.estimate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.link.Moves;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A relay's moves cause only so much work. It is counted here in the terms that are touched. */
class ZoneMovesTest implements ZonePlans.Context {
  private static final long SECOND_US = 1_000_000;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 100, 1))
          .withZone(
              2,
              0,
              "a",
              IntStream.range(0, 4_000)
                  .mapToObj(n -> new Member("s" + n, new TreeMap<>()))
                  .toList());
  private final TermRegistry registry = Fixtures.registry();
  private final RelaySession session = new ScriptedRelay(roster, 0).session;
  private int touched;

  @Test
  void aMaxIsWorkedOutOnceForAFrame() {
    movesOfAMax().apply(moves(10_000), false, 0);

    assertThat(touched).isEqualTo(1);
  }

  @Test
  void aFloodOfFramesIsCutShortAndTheMaxCatchesUpLater() {
    ZoneMoves zone = movesOfAMax();

    IntStream.range(0, 20_000).forEach(frame -> zone.apply(moves(1), false, 0));
    assertThat(touched).isBetween(1_000, 10_000);

    touched = 0;
    zone.apply(moves(0), false, SECOND_US);
    assertThat(touched).isEqualTo(1);
  }

  private ZoneMoves movesOfAMax() {
    Fixtures.termOf(registry, "max(load) within 1");
    ZonePlans plans = new ZonePlans(registry, this);
    plans.onSession();
    plans.poll(0);
    return new ZoneMoves(requireNonNull(plans.planOf(session)), this::touch, moved -> {}, 0);
  }

  private @Nullable TermEstimate touch(LiveTerm term) {
    touched++;
    return null;
  }

  private static Moves moves(int count) {
    Moves.OfSource move = new Moves.OfSource(0, 0, 1, 0, null);
    return new Moves(1, 0, 0, 0, Collections.nCopies(count, move), List.of());
  }

  @Override
  public boolean isUntrusted(Zone zone) {
    return false;
  }

  @Override
  public Roster rosterInFocus() {
    return roster;
  }

  @Override
  public Map<Integer, RelaySession> relaySessions() {
    return Map.of(0, session);
  }

  @Override
  public void sendToRelay(RelaySession relaySession, Frame frame) {}

  @Override
  public long latestTimeUs() {
    return Long.MAX_VALUE;
  }

  @Override
  public Progress progress() {
    return Progress.IGNORED;
  }
}
