package io.leeway.coordinator.zone;

import io.leeway.coordinator.evidence.Claims;
import java.util.ArrayList;
import java.util.List;

/**
 * The digests of one session that came late, from a relay that had had no punctual heartbeat since
 * their instant. Its clocks may have stood still, so they are no evidence until a further digest of
 * the instant is above that doubt.
 */
final class DoubtedDigests {
  /** Those of an instant at which the relay did lag are never taken, and make room for others. */
  private static final int MOST_KEPT = 32;

  private static final int MOST_ASKS_OF_AN_INSTANT = 8;

  private final List<Claims> kept = new ArrayList<>(0);

  /** Keeps a digest, and returns whether to ask for another of its instant. */
  boolean keep(Claims claims) {
    if (kept.size() == MOST_KEPT) {
      kept.remove(0);
    }
    kept.add(claims);
    return ofSameInstant(claims).size() <= MOST_ASKS_OF_AN_INSTANT;
  }

  /** Returns those that a digest which is not doubted vouches for, and then that one. */
  List<Claims> releaseWith(Claims claims) {
    kept.add(claims);
    List<Claims> released = ofSameInstant(claims);
    long instantUs = claims.digest().instantUs();
    kept.removeIf(one -> one.digest().instantUs() == instantUs);
    return released;
  }

  /** Forgets those of instants that can no longer be answered. */
  void forgetBefore(long instantUs) {
    kept.removeIf(one -> one.digest().instantUs() < instantUs);
  }

  void clear() {
    kept.clear();
  }

  private List<Claims> ofSameInstant(Claims claims) {
    long instantUs = claims.digest().instantUs();
    return kept.stream().filter(one -> one.digest().instantUs() == instantUs).toList();
  }
}
