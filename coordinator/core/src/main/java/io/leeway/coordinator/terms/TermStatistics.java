package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.PlanningTimes;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What recent beats showed of a term. It guides allocation and notices, and never an answer. */
public final class TermStatistics {
  /** How sharp a beat's evidence was, as given to {@link #onWidth}. */
  public record Width(boolean fitted, double shareOfAllowed) {}

  /**
   * The beats before the latest of which a term's home has told its peers nothing. All fitted.
   *
   * @param widest the greatest share of what is allowed that any of them used
   */
  public record Untold(int beats, float widest) {
    public static final Untold NONE = new Untold(0, 0);
  }

  /**
   * How far all the relays together may overstate a key that a ranking does not watch.
   *
   * @param rise a share of the key's own value
   * @param ceiling an amount besides
   */
  public record Headroom(float rise, double ceiling) {
    public static final Headroom NONE = new Headroom(0, 0);
  }

  private static final int BEATS_KEPT = 16;

  /** A new term is planned at so many beats in a row, while its noise is learned. */
  private static final int FIRST_PLANS = 3;

  private static final double LEAST_TRUST = 0.3;
  private static final double MOST_TRUST = 0.99;
  private static final double TRUST_LOST = 0.96;
  private static final double TRUST_REGAINED = 1.003;

  /**
   * A ring of the recent results' ends. Whole results would live long enough to be costly to
   * collect.
   */
  private final double[] ends = new double[2 * BEATS_KEPT];

  private long beats;
  private int plans;
  private long plannedUs = Long.MIN_VALUE;
  private Map<Key, Slack> named = Map.of();
  private @Nullable TermResult latest;
  private Range ownPart = Range.ALL;
  private long ownPartUs = Long.MIN_VALUE;
  private long measuredUs = Long.MIN_VALUE;
  private Width latestWidth = new Width(true, Double.NaN);
  private Untold untold = Untold.NONE;
  private long toldUs = Long.MIN_VALUE;
  private int toldPeers;
  private boolean wasTooWide;
  private double trust = MOST_TRUST;
  private final Overbooking overbooking = new Overbooking();
  private double booked = MOST_TRUST;
  private @Nullable Allowance allowance;
  private boolean hasMoved;
  private Headroom headroom = Headroom.NONE;
  private @Nullable Listing listing;
  private @Nullable Target target;

  private double ownDemand;
  private double othersDemand = Double.NaN;

  /** The pivots of the last few beats at which some member reported, in no order. */
  public Stream<Range> recent() {
    return IntStream.range(0, (int) Math.min(beats, BEATS_KEPT))
        .mapToObj(slot -> new Range(ends[2 * slot], ends[2 * slot + 1]));
  }

  /**
   * The results that filters must keep sharp: the recent ones, and this coordinator's own part if
   * that was given at the latest beat.
   */
  public Stream<Range> toKeepSharp() {
    boolean hasOwnPart = latest != null && ownPartUs >= latest.instantUs();
    return hasOwnPart ? Stream.concat(recent(), Stream.of(ownPart)) : recent();
  }

  /** Has the next plan keep this coordinator's own leaders sharp, whoever is ahead of them. */
  public void keepOwnPartSharp(long beatUs, Range part) {
    ownPartUs = beatUs;
    ownPart = part;
  }

  public @Nullable TermResult latest() {
    return latest;
  }

  /**
   * Keeps a result. A later result for the same instant replaces the earlier.
   *
   * @param pivot the value near which the term's members matter, if there is one
   */
  public void remember(TermResult result, @Nullable Range pivot) {
    if (result.summary().reporting() == 0
        || (latest != null && latest.instantUs() > result.instantUs())) {
      return;
    }
    if (pivot == null || pivot.isOpen()) {
      beats = 0;
    } else {
      beats += beats == 0 || requireNonNull(latest).instantUs() != result.instantUs() ? 1 : 0;
      int slot = (int) ((beats - 1) % BEATS_KEPT);
      ends[2 * slot] = pivot.lo();
      ends[2 * slot + 1] = pivot.hi();
    }
    latest = result;
  }

  /** Replaces the latest result with one that has fewer keys. */
  void onTrimmed(TermResult trimmed) {
    latest = trimmed;
  }

  /** Returns how closely it is followed between beats, or null if it is not. */
  public @Nullable Target target() {
    return target;
  }

  public void onAimed(@Nullable Target aimed) {
    target = aimed;
  }

  /**
   * Returns what the last plan was made to meet, or null if the term's queries have changed since.
   */
  @Nullable Allowance allowance() {
    return allowance;
  }

  void setAllowance(Allowance found) {
    allowance = found;
  }

  /** Returns whether its leading values have ever differed from one beat to the next. */
  public boolean hasMoved() {
    return hasMoved;
  }

  void onMoved() {
    hasMoved = true;
  }

  /** Returns the beat after which it was last planned. */
  public long plannedUs() {
    return plannedUs;
  }

  /** Returns the slacks that the last plan gave to the keys of a sum. */
  public Map<Key, Slack> named() {
    return named;
  }

  public void onKeysWeighed(Map<Key, Slack> chosen) {
    named = chosen;
  }

  void onPlanned(long beatUs) {
    plannedUs = beatUs;
    wasTooWide = false;
    plans = Math.min(plans + 1, FIRST_PLANS);
  }

  /**
   * Returns whether it cannot wait for the next full plan, because it is new, revised or was too
   * wide.
   */
  public boolean needsPlan() {
    return plans < FIRST_PLANS || wasTooWide;
  }

  /** One of its queries has come, gone or changed its bound. */
  void onQueriesChanged() {
    allowance = null;
    plans = Math.min(plans, FIRST_PLANS - 1);
  }

  /**
   * Returns what the last plan has this coordinator list of a quantile or a ranked sum, or null.
   */
  public @Nullable Listing listing() {
    return listing;
  }

  /** Returns the room that the last plan gave to the keys which a ranking does not watch. */
  public Headroom headroom() {
    return headroom;
  }

  public void onHeadroomChosen(Headroom chosen) {
    headroom = chosen;
  }

  public void onListingChosen(@Nullable Listing chosen) {
    listing = chosen;
  }

  /**
   * Decides what share of the allowed width to give out to a sum's groups in so many zones. It is
   * more than 1 if some is {@link Overbooking overbooked}. It falls whenever probes are needed, and
   * so learns what no model here covers: clock error, plans not yet followed, totals that fall.
   */
  public double bookWidth(int zones) {
    booked = trust * overbooking.nextFactor(zones);
    return booked;
  }

  /**
   * Whether a beat's evidence was sharp enough. Only the first call for a beat counts, since it
   * comes before any probe.
   *
   * @param shareOfAllowed its width as a share of what is allowed; NaN if nothing is allowed
   */
  public void onWidth(long beatUs, boolean fitted, double shareOfAllowed) {
    if (beatUs > measuredUs) {
      untold =
          toldUs == measuredUs
              ? Untold.NONE
              : new Untold(
                  Math.min(untold.beats() + 1, PlanningTimes.BEATS_PER_FULL_PLAN),
                  (float) Math.max(untold.widest(), latestWidth.shareOfAllowed()));
      measuredUs = beatUs;
      latestWidth = new Width(fitted, shareOfAllowed);
      wasTooWide |= !fitted;
      learn(fitted, shareOfAllowed);
    }
  }

  /** Takes in what the term's home has saved up to tell with its feedback on a beat. */
  public void onUntold(long beatUs, Untold earlier) {
    for (int beat = 0; beat < earlier.beats() && beatUs > measuredUs; beat++) {
      learn(true, earlier.widest());
    }
  }

  public Untold untold() {
    return untold;
  }

  /**
   * Returns whether feedback has gone to just these peers, and was of an earlier beat than this.
   */
  public boolean hasToldBefore(long beatUs, Set<String> peers) {
    return toldUs < beatUs && toldPeers == peers.hashCode();
  }

  public void onTold(long beatUs, Set<String> peers) {
    toldUs = beatUs;
    toldPeers = peers.hashCode();
  }

  private void learn(boolean fitted, double shareOfAllowed) {
    if (!Double.isNaN(shareOfAllowed)) {
      overbooking.observe(shareOfAllowed / booked);
    }
    trust =
        Math.max(LEAST_TRUST, Math.min(MOST_TRUST, trust * (fitted ? TRUST_REGAINED : TRUST_LOST)));
  }

  public Width latestWidth() {
    return latestWidth;
  }

  /** This coordinator's claim on the width; zero until it has made a plan. */
  public double ownDemand() {
    return ownDemand;
  }

  public void demand(double demand) {
    ownDemand = demand;
  }

  /** NaN if some other coordinator with members has not made a claim. */
  public double othersDemand() {
    return othersDemand;
  }

  public void onOthersDemand(double demand) {
    othersDemand = demand;
  }
}
