package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Truth;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A server's rate is that of a whole window. Only if the query allows it, the answer says so, and
 * the roster lacked the server's id, may it be the rise so far over the window's length.
 */
public final class TruePartialWindows implements Invariant {
  /** The one expression that is checked. Its counters rise steadily. */
  public static final String EXPRESSION = "sum by (instance) (rate(requests_total[10s]))";

  private static final String AS_PARSED =
      Query.parse(EXPRESSION + " within 1").expression().toString();
  private static final double WINDOW_US = 10e6;

  /** Prometheus extends the samples by up to this many intervals towards each end of the window. */
  private static final double EXTRAPOLATION = 1.1;

  /** The agent times its samples by a clock that may drift by this share. */
  private static final double DRIFT = 1e-3;

  private final Truth truth;

  TruePartialWindows(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    if (!claim.revision().standing().query().expression().toString().equals(AS_PARSED)) {
      return;
    }
    for (Answer.Group group : claim.answer().groups()) {
      String id = requireNonNull(group.labels().get("instance"));
      Range range = group.result().range();
      require(
          range == null
              || group.result().missing() > 0
              || truth.pages().of(id).stream()
                  .map(pages -> pages.headMap(claim.answer().timestampUs(), true))
                  .filter(pages -> !pages.isEmpty())
                  .anyMatch(
                      pages ->
                          holds(range, pages, 1, 1)
                              || (group.result().coverage().partial() > 0
                                  && isPartial(range, id, pages, claim))),
          "the rate of " + id + " is not true",
          claim);
    }
  }

  private boolean isPartial(Range range, String id, NavigableMap<Long, Page> pages, Claim claim) {
    long instantUs = claim.answer().timestampUs();
    return claim.query().manner().allowsPartialWindows()
        && truth
            .fleet()
            .aliveAt(id, instantUs)
            .filter(run -> wasLacked(id, run.startedUs(), instantUs))
            .anyMatch(
                run ->
                    // A page of the very microsecond of the start may have come before it or after.
                    holdsRiseSoFar(range, pages.tailMap(run.startedUs(), true))
                        || holdsRiseSoFar(range, pages.tailMap(run.startedUs(), false)));
  }

  private static boolean holdsRiseSoFar(Range range, NavigableMap<Long, Page> pages) {
    NavigableMap<Long, Page> samples = new TreeMap<>(pages);
    samples.values().removeIf(page -> !page.readable());
    if (samples.size() < 2) {
      return false;
    }
    double share = (samples.lastKey() - samples.firstKey()) / WINDOW_US;
    return holds(range, samples, share, share * (1 + EXTRAPOLATION / (samples.size() - 1)));
  }

  /** Returns whether a range holds the steady rate times some share between these two. */
  private static boolean holds(
      Range range, NavigableMap<Long, Page> pages, double least, double most) {
    double rate =
        pages.firstEntry().getValue().of("requests_total").mapToDouble(Page.Line::value).sum();
    return range.lo() <= rate * Math.min(1, most) * (1 + DRIFT)
        && rate * Math.min(1, least) * (1 - DRIFT) <= range.hi();
  }

  private boolean wasLacked(String id, long fromUs, long untilUs) {
    return truth.catalogHistory().rostersBetween(fromUs, untilUs).stream()
        .anyMatch(
            roster ->
                roster.zones().stream()
                    .allMatch(zone -> zone.isOfUnenrolled() || zone.positionOf(id) < 0));
  }
}
