package io.leeway.server.series;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Divides a fixed number of pages among the tokens' rings. Points that are over 15 minutes old go
 * first, whoever has them. After those, the token that has most pages loses its oldest, unless they
 * are of the last two minutes and another has older ones.
 */
final class Rings {
  private static final long SHELTERED_US = 900_000_000;

  /** An answer of this age may still be current. */
  private static final long RECENT_US = 120_000_000;

  /** Where there are more tokens than can have so many each, some share a ring. */
  private static final int PAGES_PER_RING = 2;

  private final Ring.DropListener onDropped;
  private final int mostRings;
  private final List<Ring> all = new ArrayList<>();
  private final Map<String, Ring> byOwner = new HashMap<>();
  private int unusedPages;

  Rings(int pages, Ring.DropListener onDropped) {
    this.onDropped = onDropped;
    this.mostRings = Math.max(1, pages / PAGES_PER_RING);
    this.unusedPages = pages;
  }

  Ring of(String owner) {
    if (!byOwner.containsKey(owner) && all.size() < mostRings) {
      Ring ring = new Ring(onDropped);
      all.add(ring);
      byOwner.put(owner, ring);
    }
    return byOwner.getOrDefault(owner, all.get(Math.floorMod(owner.hashCode(), all.size())));
  }

  /** Returns the instant of the oldest point that is held. */
  long oldestUs() {
    return all.stream().filter(ring -> ring.pages() > 0).mapToLong(Ring::oldestUs).min().orElse(0);
  }

  /** Finds a page for a ring that needs one, for a point of this instant. */
  void supply(Ring needy, long nowUs) {
    if (unusedPages > 0) {
      unusedPages--;
      needy.gain(new Page());
      return;
    }
    Ring largest = Collections.max(all, Comparator.comparingInt(Ring::pages));
    Ring bySize = largest.pages() > needy.pages() + 1 ? largest : needy;
    ToLongFunction<Ring> lossUs = ring -> ring == needy ? ring.oldestUs() : ring.lastToGoUs();
    Ring byAge =
        all.stream()
            .filter(ring -> ring.pages() > (ring == needy ? 0 : 1))
            .min(Comparator.comparingLong(lossUs))
            .orElseThrow();
    boolean goesByAge =
        lossUs.applyAsLong(byAge) < nowUs - SHELTERED_US
            || lossUs.applyAsLong(bySize) > nowUs - RECENT_US;
    Ring giver = goesByAge ? byAge : bySize;
    if (giver == needy) {
      needy.wrap();
    } else {
      needy.gain(giver.giveUp());
    }
  }
}
