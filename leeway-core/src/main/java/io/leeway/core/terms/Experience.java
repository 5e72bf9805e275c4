package io.leeway.core.terms;

import io.leeway.core.answer.Finding;
import io.leeway.core.metric.Interval;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What recent beats showed of a term. It guides allocation and notices, and never an answer. */
public final class Experience {
  private static final int BEATS_KEPT = 6;

  private static final double LEAST_TRUST = 0.3;
  private static final double MOST_TRUST = 0.99;
  private static final double TRUST_LOST = 0.96;
  private static final double TRUST_REGAINED = 1.01;

  /** More ticks than any metric has, and too few to overflow. */
  private static final double FURTHEST_FOCUS = 0x1p42;

  private final Deque<Finding> newestFirst = new ArrayDeque<>();
  private double trust = MOST_TRUST;
  private Interval focus = Interval.ZERO;
  private double ownDemand;
  private double othersDemand = Double.NaN;

  /** The findings of the last few beats at which some member reported, newest first. */
  public Collection<Finding> recent() {
    return Collections.unmodifiableCollection(newestFirst);
  }

  public @Nullable Finding latest() {
    return newestFirst.peekFirst();
  }

  /** A later finding for the same instant replaces the earlier. */
  public void remember(Finding finding) {
    Finding latest = latest();
    if (finding.summary().reporting() == 0
        || (latest != null && latest.instantUs() > finding.instantUs())) {
      return;
    }
    if (latest != null && !latest.metric().equals(finding.metric())) {
      newestFirst.clear();
    } else if (latest != null && latest.instantUs() == finding.instantUs()) {
      newestFirst.removeFirst();
    }
    newestFirst.addFirst(finding);
    if (newestFirst.size() > BEATS_KEPT) {
      newestFirst.removeLast();
    }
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
   * The share of the allowed width that can be given out without needing probes. It learns what no
   * model here covers: width lost to clock error, orders not yet obeyed, totals that fall.
   */
  public double trust() {
    return trust;
  }

  /** Whether a beat's evidence, before any probe, was sharp enough. */
  public void onFirstWidth(boolean fitted) {
    trust =
        Math.max(LEAST_TRUST, Math.min(MOST_TRUST, trust * (fitted ? TRUST_REGAINED : TRUST_LOST)));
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
