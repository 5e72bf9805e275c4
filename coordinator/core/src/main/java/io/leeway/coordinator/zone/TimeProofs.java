package io.leeway.coordinator.zone;

import io.leeway.coordinator.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.time.RecentFixes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a relay's digest count only once its readings are proved to have begun before their instant.
 *
 * <p>A frame was sent no later than it arrived, and so a reading of the relay's clock from a while
 * before the sending was at least that while before the arrival. A pause of the relay's host can
 * only make it earlier still. See journal/time-is-proved.md.
 *
 * <p>The readings must also have ended after their instant. If the relay could not prove that, and
 * its stamps show that its clock has gained, the digest never counts.
 */
final class TimeProofs {
  /** Those of an instant at which the relay did lag are never proved, and make room for others. */
  private static final int MOST_WAITING = 64;

  private static final int MOST_ASKS_OF_AN_INSTANT = 24;

  private final RecentFixes arrivals = new RecentFixes();
  private final List<Claims> waiting = new ArrayList<>(0);

  void add(Claims claims) {
    if (waiting.size() == MOST_WAITING) {
      waiting.remove(0);
    }
    waiting.add(claims);
  }

  /** Takes the arrival of a stamped frame, and returns the waiting digests that are now proved. */
  List<Claims> onArrival(long sentAtUs, TimeInterval arrival, StampLeads leads, long lifetimeUs) {
    arrivals.add(new TimeFix(sentAtUs, arrival), lifetimeUs);
    waiting.removeIf(one -> mayHaveEndedEarly(one, leads));
    List<Claims> proved = waiting.stream().filter(this::isProved).toList();
    waiting.removeIf(
        one -> isProved(one) || one.digest().instantUs() < arrival.earliestUs() - lifetimeUs);
    return proved;
  }

  /** Returns whether to ask for another digest of an instant, whose arrival may prove it. */
  boolean wantsAnother(long instantUs) {
    long unproved = waiting.stream().filter(one -> one.digest().instantUs() == instantUs).count();
    return unproved > 0 && unproved <= MOST_ASKS_OF_AN_INSTANT;
  }

  private static boolean mayHaveEndedEarly(Claims claims, StampLeads leads) {
    Digest.Begun begun = claims.digest().begun();
    return begun != null
        && begun.passedAtUs() != Digest.Begun.PROVED
        && leads.showGainAt(begun.passedAtUs());
  }

  private boolean isProved(Claims claims) {
    Digest digest = claims.digest();
    Digest.Begun begun = digest.begun();
    return begun == null
        || arrivals.latestBefore(digest.instantUs(), begun.provableFromUs()) >= begun.atUs();
  }
}
