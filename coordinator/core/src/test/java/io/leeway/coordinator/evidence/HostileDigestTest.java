package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.evidence.Digest;
import io.leeway.model.formula.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Numbers that could overflow a sum must cost the relay its link, and not the coordinator its life.
 */
class HostileDigestTest {
  private static final Metric LOAD = new Metric("load", "", 0, 100, 1);
  private static final Interval RANGE = Ticks.ALL;
  private static final Interval BEYOND = new Interval(RANGE.lo(), RANGE.hi() + 1);
  private static final Positions WHOLE_ZONE = Positions.only(0);

  private final RelaySession relaySession =
      new RelaySession(
          1,
          Roster.EMPTY
              .withZone(1, 0, "a", List.of(new Member("s", new TreeMap<>())))
              .zones()
              .get(0),
          List.of(LOAD));

  @Test
  void theWholeRangeIsAccepted() {
    relaySession.apply(digest(RANGE, RANGE, subtotal(0, RANGE)));
  }

  @Test
  void oneTickMoreIsMalformed() {
    assertMalformed(digest(BEYOND, RANGE));
    assertMalformed(digest(RANGE, BEYOND));
    assertMalformed(digest(RANGE, RANGE, subtotal(0, BEYOND)));
  }

  @Test
  void aSumOfAnUnknownMetricIsMalformed() {
    assertMalformed(digest(RANGE, RANGE, subtotal(1, RANGE)));
  }

  @Test
  void aReadingOutsideItsFilterIsMalformed() {
    Interval elsewhere = new Interval(5, 6);
    assertMalformed(digest(elsewhere, RANGE));
    assertMalformed(digest(RANGE, elsewhere));
  }

  @Test
  void anEnormousReadingWithASmallFilterIsMalformed() {
    Interval huge = new Interval(Long.MIN_VALUE + 1, Long.MIN_VALUE + 1);
    Interval wrapped = new Interval(2, 2);

    assertThatThrownBy(() -> relaySession.apply(digest(new Sample(huge, wrapped, 0, 1, wrapped))))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void moreScaleFactorsThanMetricsAreMalformed() {
    BitSet none = new BitSet();
    List<Digest.ScaleFactor> scaleFactors =
        List.of(new Digest.ScaleFactor(0, 1), new Digest.ScaleFactor(0, 1));
    assertMalformed(
        new Digest(
            1, 0, 0, true, none, none, none, true, scaleFactors, List.of(), 0, none, List.of()));
  }

  @Test
  void anExtremeMustBeOfAKnownMetricWithinTheTicksAndInsideItsFilter() {
    relaySession.apply(digest(RANGE, RANGE, extremum(0, 0, RANGE)));

    assertMalformed(digest(RANGE, RANGE, extremum(1, 0, RANGE)));
    assertMalformed(digest(RANGE, RANGE, extremum(0, BEYOND.hi(), RANGE)));
    assertMalformed(digest(RANGE, RANGE, extremum(0, 0, BEYOND)));
    assertMalformed(digest(RANGE, RANGE, extremum(0, 0, new Interval(5, 6))));
  }

  @Test
  void ranksMustBeOfAKnownMetricAndWithinTheTicks() {
    relaySession.apply(digest(RANGE, RANGE, ranks(new Ranks(0, RANGE, 0, 0, List.of(RANGE)))));

    assertMalformed(digest(RANGE, RANGE, ranks(new Ranks(1, RANGE, 0, 0, List.of()))));
    assertMalformed(digest(RANGE, RANGE, ranks(new Ranks(0, BEYOND, 0, 0, List.of()))));
    assertMalformed(digest(RANGE, RANGE, ranks(new Ranks(0, RANGE, 0, 0, List.of(BEYOND)))));
    assertMalformed(
        digest(RANGE, RANGE, ranks(new Ranks(0, RANGE, Integer.MAX_VALUE, 0, List.of()))));
  }

  private static GroupReport ranks(Ranks ranks) {
    return new GroupReport(WHOLE_ZONE, List.of(), List.of(), List.of(ranks));
  }

  private static GroupReport subtotal(int metric, Interval sum) {
    return new GroupReport(
        WHOLE_ZONE,
        List.of(new GroupReport.Subtotal(metric, sum, Long.MAX_VALUE, Float.MAX_VALUE)),
        List.of(),
        List.of());
  }

  private static GroupReport extremum(int metric, long peak, Interval filter) {
    return new GroupReport(
        WHOLE_ZONE,
        List.of(),
        List.of(new GroupReport.Extremum(metric, Reduction.MAX, Interval.ZERO, peak, filter)),
        List.of());
  }

  private void assertMalformed(Digest digest) {
    assertThatThrownBy(() -> relaySession.apply(digest))
        .isInstanceOf(MalformedMessageException.class);
  }

  private static Digest digest(Interval filter, Interval extremes, GroupReport... sums) {
    return digest(new Sample(Interval.ZERO, filter, 0, 1, extremes), sums);
  }

  private static Digest digest(Sample sample, GroupReport... sums) {
    List<Digest.Update> updates = List.of(new Digest.Update(0, List.of(sample)));
    BitSet none = new BitSet();
    BitSet first = BitSet.valueOf(new long[] {1});
    return new Digest(
        1, 0, 0, true, first, none, none, true, List.of(), updates, 0, none, List.of(sums));
  }
}
