package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.metric.Interval;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What recent beats showed of a term. It guides allocation and notices, and never an answer. */
public final class TermStatistics {
  /** How sharp a beat's evidence was, as given to {@link #onWidth}. */
  public record Width(boolean fitted, double shareOfAllowed) {}

  private static final int BEATS_KEPT = 6;

  private static final double LEAST_TRUST = 0.3;
  private static final double MOST_TRUST = 0.99;
  private static final double TRUST_LOST = 0.96;
  private static final double TRUST_REGAINED = 1.003;

  /** More ticks than any metric has, and too few to overflow. */
  private static final double FURTHEST_FOCUS = 0x1p42;

  /**
   * A ring of the recent results' ends. Whole results would live long enough to be costly to
   * collect.
   */
  private final long[] ends = new long[2 * BEATS_KEPT];

  private long beats;
  private @Nullable TermResult latest;
  private Interval ownPart = Interval.ZERO;
  private long ownPartUs = Long.MIN_VALUE;
  private long measuredUs = Long.MIN_VALUE;
  private Width latestWidth = new Width(true, Double.NaN);
  private double trust = MOST_TRUST;
  private final Overbooking overbooking = new Overbooking();
  private double booked = MOST_TRUST;
  private Interval focus = Interval.ZERO;
  private boolean usesWindows;
  private double ownDemand;
  private double othersDemand = Double.NaN;

  /** The results of the last few beats at which some member reported, in no order. */
  public Stream<Interval> recent() {
    return IntStream.range(0, (int) Math.min(beats, BEATS_KEPT))
        .mapToObj(slot -> new Interval(ends[2 * slot], ends[2 * slot + 1]));
  }

  /**
   * The results that filters must keep sharp: the recent ones, and this coordinator's own part if
   * that was given at the latest beat.
   */
  public Stream<Interval> toKeepSharp() {
    boolean hasOwnPart = latest != null && ownPartUs >= latest.instantUs();
    return hasOwnPart ? Stream.concat(recent(), Stream.of(ownPart)) : recent();
  }

  /** Has the next plan keep this coordinator's own leaders sharp, whoever is ahead of them. */
  public void keepOwnPartSharp(long beatUs, Interval part) {
    ownPartUs = beatUs;
    ownPart = part;
  }

  public @Nullable TermResult latest() {
    return latest;
  }

  /** A later result for the same instant replaces the earlier. */
  public void remember(TermResult termResult) {
    if (termResult.summary().reporting() == 0
        || (latest != null && latest.instantUs() > termResult.instantUs())) {
      return;
    }
    if (latest == null || !latest.metric().equals(termResult.metric())) {
      beats = 1;
    } else if (latest.instantUs() != termResult.instantUs()) {
      beats++;
    }
    latest = termResult;
    int slot = (int) ((beats - 1) % BEATS_KEPT);
    ends[2 * slot] = termResult.summary().value().lo();
    ends[2 * slot + 1] = termResult.summary().value().hi();
  }

  /** Where the next result is expected. */
  public Interval focus() {
    return focus;
  }

  /** Expects it within the allowed width of this one. */
  public void expectNear(Interval value, double allowedTicks) {
    long reach = (long) Math.min(allowedTicks, FURTHEST_FOCUS);
    focus = new Interval(value.middle() - reach, value.middle() + reach);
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
      measuredUs = beatUs;
      latestWidth = new Width(fitted, shareOfAllowed);
      if (!Double.isNaN(shareOfAllowed)) {
        overbooking.observe(shareOfAllowed / booked);
      }
      trust =
          Math.max(
              LEAST_TRUST, Math.min(MOST_TRUST, trust * (fitted ? TRUST_REGAINED : TRUST_LOST)));
    }
  }

  public Width latestWidth() {
    return latestWidth;
  }

  /** Whether the last plan had relays report this quantile's ranks, in place of filters. */
  public boolean usesWindows() {
    return usesWindows;
  }

  public void onMethodChosen(boolean windows) {
    usesWindows = windows;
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
