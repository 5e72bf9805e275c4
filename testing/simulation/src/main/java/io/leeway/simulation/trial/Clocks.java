package io.leeway.simulation.trial;

import io.leeway.simulation.world.Host;
import java.util.List;
import java.util.OptionalLong;

/** Gives hosts clocks that are as wrong as they are allowed to be, and no more. */
final class Clocks {
  /** Just inside what {@link Clock} assumes. */
  private static final long MAX_DRIFT_PPM = 195;

  /** No round trip in a trial is this long, so any will expose a clock that is this wrong. */
  static final long GROSS_ERROR_US = 120_000_000;

  private Clocks() {}

  static long declaredErrorUs(SeededRandom random) {
    return random.pick(List.of(100L, 1_000L, 1_000L, 10_000L, 50_000L));
  }

  static OptionalLong optionalErrorUs(SeededRandom random) {
    return random.of(0.5) ? OptionalLong.empty() : OptionalLong.of(declaredErrorUs(random));
  }

  static void detune(Host host, SeededRandom random) {
    long driftPpm = towardsTheEdge(MAX_DRIFT_PPM, random);
    OptionalLong errorUs = host.declaredClockErrorUs();
    if (errorUs.isPresent()) {
      host.clock().drift(driftPpm, 0);
      host.clock().stepWall(towardsTheEdge(errorUs.getAsLong(), random));
    } else {
      host.clock().drift(driftPpm, driftPpm + towardsTheEdge(MAX_DRIFT_PPM, random));
      host.clock().stepWall(random.sign() * random.spreadUs(100, 30 * GROSS_ERROR_US));
    }
  }

  private static long towardsTheEdge(long limit, SeededRandom random) {
    return random.sign() * (random.of(0.5) ? limit : random.between(0, limit));
  }
}
