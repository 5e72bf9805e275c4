package io.leeway.coordinator.terms;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses which keys relays list of a sum of which only the k highest are wanted. It follows TPUT
 * (Cao and Wang, 2004), with the last beat's result in place of a first round.
 *
 * <p>Each relay lists the recent leaders, so that their sums are exact, and its own highest few of
 * the other keys. The rest are bounded by the highest that it leaves out. That depth is cut while
 * no other key could come near the k-th, and raised before one can. A wrong choice widens an answer
 * and cannot make it wrong.
 */
public final class LeaderTracker {
  /** In multiples of k. At first there are no recent leaders, so the depth must find them. */
  private static final int FIRST_DEPTH = 64;

  /** In multiples of k: the depth that follows, if the first was enough. */
  private static final int SECOND_DEPTH = 16;

  /** In multiples of k: how many of the highest keys every relay lists. */
  private static final int WATCHED = 2;

  // How much of the gap between the k-th and the best unwatched key the unlisted may fill.
  private static final double DEEPEN_AT = 0.8;
  private static final double SHALLOW_AT = 0.5;

  /** The factor by which the depth is cut, or by whose inverse it is raised. */
  private static final double STEP = 0.7;

  /** The depth is not cut while the gap is a smaller share of the k-th value than this. */
  private static final double LEAST_GAP = 0.1;

  /** A lesser depth would save under 50 bytes, and any sudden fall of the k-th would widen it. */
  private static final int LEAST_DEPTH = 16;

  /** A depth that was too small is not tried again for so many beats. */
  private static final int BEATS_BEFORE_RETRY = 300;

  /** An unchanged listing is sent again, since a zone's new owner has not been told it. */
  private static final int BEATS_BETWEEN_REPEATS = 8;

  private final int k;
  private Listing listing;
  private long beatUs = Long.MIN_VALUE;
  private int beats;
  private int tooSmallDepth;
  private int beatsToWait;

  LeaderTracker(int k) {
    this.k = k;
    this.listing = Listing.of(FIRST_DEPTH * k);
  }

  int k() {
    return k;
  }

  public Listing listing() {
    return listing;
  }

  /** Takes the choice of a coordinator that sees the results. */
  public void adopt(Listing chosen) {
    listing = chosen;
  }

  /**
   * Takes the result over the members that reported. Only the first of a beat counts.
   *
   * @param relativeBound the strictest of the rankings' bounds
   * @return whether to tell the listing to coordinators that do not see the results
   */
  public boolean observe(long atUs, KeyedSummary result, double relativeBound) {
    if (atUs <= beatUs || result.listed().isEmpty()) {
      return false;
    }
    beatUs = atUs;
    Listing before = listing;
    tooSmallDepth = --beatsToWait > 0 ? tooSmallDepth : 0;
    List<KeyedValue> ranked = new ArrayList<>(result.listed());
    ranked.sort((one, other) -> Double.compare(other.lo(), one.lo()));
    Set<Key> watched = chooseWatched(ranked);
    int depth;
    if (result.unlisted() != null && isAnyNewLeaderTooWide(ranked, relativeBound)) {
      noteTooShallow(ranked);
      depth = Listing.ALL.leaders();
    } else {
      depth = chooseDepth(ranked, watched, result);
    }
    listing = new Listing(depth, watched, Listing.EXACT);
    return ++beats % BEATS_BETWEEN_REPEATS == 0 || !listing.equals(before);
  }

  /** Watching it from now on does not help if other keys go on taking the lead by surprise. */
  private boolean isAnyNewLeaderTooWide(List<KeyedValue> ranked, double relativeBound) {
    return !listing.wanted().isEmpty()
        && ranked.stream()
            .limit(k)
            .filter(leader -> !listing.wanted().contains(leader.key()))
            .anyMatch(leader -> leader.hi() - leader.lo() > 2 * relativeBound * leader.lo());
  }

  private void noteTooShallow(List<KeyedValue> ranked) {
    tooSmallDepth = Math.min(listing.leaders(), ranked.size());
    beatsToWait = BEATS_BEFORE_RETRY;
  }

  /** The set is kept while it holds the leaders and their nearest rivals, to save new plans. */
  private Set<Key> chooseWatched(List<KeyedValue> ranked) {
    if (listing.wanted().containsAll(keysOf(ranked, k + (k + 1) / 2))) {
      return listing.wanted();
    }
    return keysOf(ranked, WATCHED * k + 1);
  }

  private int chooseDepth(List<KeyedValue> ranked, Set<Key> watched, KeyedSummary result) {
    int depth = listing.leaders();
    double kth = kthOf(ranked);
    double rivalAtLeast = 0;
    double rivalAtMost = result.unlisted() == null ? 0 : result.unlisted().hi();
    for (KeyedValue value : ranked) {
      boolean raises = value.lo() > rivalAtLeast || value.hi() > rivalAtMost;
      if (raises && !watched.contains(value.key())) {
        rivalAtLeast = Math.max(rivalAtLeast, value.lo());
        rivalAtMost = Math.max(rivalAtMost, value.hi());
      }
    }
    double gap = kth - rivalAtLeast;
    double filled = (rivalAtMost - rivalAtLeast) / gap;
    if (result.unlisted() != null && !(gap > 0 && filled < DEEPEN_AT)) {
      noteTooShallow(ranked);
      return gap > 0 && filled < 1 ? (int) Math.ceil(tooSmallDepth / STEP) : Listing.ALL.leaders();
    }
    if (listing.wanted().isEmpty()) {
      return SECOND_DEPTH * k;
    }
    // With few keys in all, the depth costs nothing, and is ready for more.
    int less = (int) (STEP * Math.min(depth, Math.max(2 * SECOND_DEPTH * k, ranked.size())));
    boolean hasRoom =
        gap > LEAST_GAP * kth && filled < SHALLOW_AT && ranked.size() > watched.size();
    return hasRoom && less > tooSmallDepth && less >= Math.max(k, LEAST_DEPTH) ? less : depth;
  }

  private double kthOf(List<KeyedValue> ranked) {
    return ranked.get(Math.min(k, ranked.size()) - 1).lo();
  }

  private static Set<Key> keysOf(List<KeyedValue> ranked, int count) {
    Set<Key> keys = new TreeSet<>();
    ranked.stream().limit(count).forEach(value -> keys.add(value.key()));
    return Collections.unmodifiableSet(keys);
  }
}
