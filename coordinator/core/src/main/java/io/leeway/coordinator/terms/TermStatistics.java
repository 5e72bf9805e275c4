package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.PlanningTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
   * @param pivots their pivots, the oldest first, unless the term is a sum
   */
  public record Untold(int beats, float widest, List<Range> pivots) {}

  /**
   * How far all the relays together may overstate a key that a ranking does not watch.
   *
   * @param rise a share of the key's own value
   * @param ceiling an amount besides
   */
  public record Headroom(float rise, double ceiling) {
    public static final Headroom NONE = new Headroom(0, 0);
  }

  /**
   * The peers that have had feedback from a term's home.
   *
   * @param links a number that changes whenever a peer may have forgotten what it was told
   * @param hash a number that changes with the peers, and is quicker to find
   */
  public record Told(int links, int hash, List<String> peers) {
    static final Told NOBODY = new Told(-1, 0, List.of());
  }

  private static final int BEATS_KEPT = 16;

  /** A new term is planned at so many beats in a row, while its noise is learned. */
  private static final int FIRST_PLANS = 3;

  private static final double LEAST_TRUST = 0.3;
  private static final double MOST_TRUST = 0.99;
  private static final double TRUST_LOST = 0.96;
  private static final double TRUST_REGAINED = 1.003;

  private static final double[] NO_ENDS = {};

  /**
   * A ring of the recent results' ends. Whole results would live long enough to be costly to
   * collect. It is made for the first pivot.
   */
  private double[] ends = NO_ENDS;

  private long beats;
  private int plans;
  private long plannedUs = Long.MIN_VALUE;
  private Map<Key, Slack> named = Map.of();
  private @Nullable TermResult latest;
  private Range ownPart = Range.ALL;
  private long ownPartUs = Long.MIN_VALUE;
  private long measuredUs = Long.MIN_VALUE;
  private Width latestWidth = new Width(true, Double.NaN);
  private int untoldBeats;
  private float untoldWidest;

  /* These are of the last result that was news, and of the middles of the pivots until then. */
  private long newsUs = Long.MIN_VALUE;
  private int beatsSinceNews = PlanningTimes.BEATS_PER_REVIEW;
  private double lowestKnown;
  private double highestKnown;

  private boolean hasUnplannedNews;
  private boolean hasUnaimedResult;
  private boolean isOnlyTold;
  private long toldUs = Long.MIN_VALUE;
  private Told told = Told.NOBODY;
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
    hasUnplannedNews = true;
  }

  /** Returns the latest result, which names no missing member and has no last report. */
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
    boolean isOfNewBeat = latest == null || latest.instantUs() != result.instantUs();
    if (pivot == null || pivot.isOpen()) {
      beats = 0;
    } else {
      beats -= beats == 0 || isOfNewBeat ? 0 : 1;
      addPivot(pivot);
    }
    beatsSinceNews += isOfNewBeat ? 1 : 0;
    hasUnaimedResult = true;
    isOnlyTold = false;
    latest = result.withMissingUnnamed();
  }

  private void addPivot(Range pivot) {
    ends = ends.length == 0 ? new double[2 * BEATS_KEPT] : ends;
    int slot = (int) (beats++ % BEATS_KEPT);
    ends[2 * slot] = pivot.lo();
    ends[2 * slot + 1] = pivot.hi();
  }

  /**
   * Returns the least that any recent pivot may have been, with signs turned if the direction is
   * -1.
   */
  public double leastLately(int direction) {
    double least = Double.POSITIVE_INFINITY;
    for (int end = 0; end < 2 * Math.min(beats, BEATS_KEPT); end++) {
      least = Math.min(least, direction * ends[end]);
    }
    return least;
  }

  /** Returns how far a value is above the pivots until the last news, or if negative below them. */
  double beyondKnown(double value) {
    return value - Math.max(lowestKnown, Math.min(highestKnown, value));
  }

  /**
   * Returns whether the last news is old, or had a pivot where there is none now or the reverse.
   */
  boolean isNewsOutOfDate() {
    return beatsSinceNews >= PlanningTimes.BEATS_PER_REVIEW
        || (beats == 0) != (lowestKnown > highestKnown);
  }

  /**
   * Notes that the latest result is <i>news</i>, for which a term that is no sum is planned again.
   */
  public void onNews() {
    newsUs = latest == null ? newsUs : latest.instantUs();
    beatsSinceNews = 0;
    hasUnplannedNews = true;
    lowestKnown = Double.POSITIVE_INFINITY;
    highestKnown = Double.NEGATIVE_INFINITY;
    for (int slot = 0; slot < Math.min(beats, BEATS_KEPT); slot++) {
      double middle = ends[2 * slot] / 2 + ends[2 * slot + 1] / 2;
      lowestKnown = Math.min(lowestKnown, middle);
      highestKnown = Math.max(highestKnown, middle);
    }
  }

  public boolean hasNewsOf(long beatUs) {
    return newsUs == beatUs;
  }

  public boolean hasUnplannedNews() {
    return hasUnplannedNews;
  }

  /** Returns whether there has been a result since the last call. */
  public boolean takeUnaimedResult() {
    boolean had = hasUnaimedResult;
    hasUnaimedResult = false;
    return had;
  }

  /**
   * Returns whether only its home tells of its results, so that the latest may be some beats old.
   */
  public boolean isOnlyTold() {
    return isOnlyTold;
  }

  /** Notes that the latest result has come from the term's home. */
  public void onToldByHome(boolean isAnsweredHere) {
    isOnlyTold = !isAnsweredHere;
    onNews();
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

  void setAllowance(@Nullable Allowance found) {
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
    hasUnplannedNews = false;
    plans = Math.min(plans + 1, FIRST_PLANS);
  }

  /**
   * Returns whether it cannot wait for its next turn, because it is new, revised or was too wide.
   */
  public boolean needsPlan() {
    return plans < FIRST_PLANS || wasTooWide;
  }

  /** Has it planned as a new term is, since a zone has come with no filters to go by. */
  public void onUnplannedZone() {
    plans = 0;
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
   * Whether a beat's evidence was sharp enough. The first call for a beat counts, since it comes
   * before any probe. A later one counts only if it is the first to say no, as a stricter query's
   * home may.
   *
   * @param shareOfAllowed its width as a share of what is allowed; NaN if nothing is allowed
   */
  public void onWidth(long beatUs, boolean fitted, double shareOfAllowed) {
    if (beatUs > measuredUs) {
      boolean wasTold = toldUs == measuredUs;
      untoldBeats = wasTold ? 0 : Math.min(untoldBeats + 1, PlanningTimes.BEATS_PER_TURN);
      untoldWidest = wasTold ? 0 : (float) Math.max(untoldWidest, latestWidth.shareOfAllowed());
      measuredUs = beatUs;
      latestWidth = new Width(fitted, shareOfAllowed);
      wasTooWide |= !fitted;
      learn(fitted, shareOfAllowed);
    } else if (beatUs == measuredUs && latestWidth.fitted() && !fitted) {
      latestWidth = new Width(false, latestWidth.shareOfAllowed());
      wasTooWide = true;
      learn(false, Double.NaN);
    }
  }

  /** Takes in what the term's home has saved up to tell with its feedback on a beat. */
  public void onUntold(long beatUs, Untold earlier) {
    for (int beat = 0; beat < earlier.beats() && beatUs > measuredUs; beat++) {
      learn(true, earlier.widest());
    }
    if (isOnlyTold && beatUs > measuredUs) {
      earlier.pivots().forEach(this::addPivot);
    }
  }

  public Untold untold(boolean withPivots) {
    List<Range> pivots = new ArrayList<>();
    for (long beat = Math.max(0, beats - 1 - untoldBeats); withPivots && beat < beats - 1; beat++) {
      int slot = (int) (beat % BEATS_KEPT);
      pivots.add(new Range(ends[2 * slot], ends[2 * slot + 1]));
    }
    return new Untold(untoldBeats, untoldWidest, pivots);
  }

  /** Returns whether the last feedback was of an earlier beat than this. */
  public boolean hasToldBefore(long beatUs) {
    return toldUs < beatUs;
  }

  public void onTold(long beatUs) {
    toldUs = beatUs;
  }

  public Told told() {
    return told;
  }

  public void setTold(Told peers) {
    told = peers;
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
