package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Ticks;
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
  private static final SourceSet WHOLE_ZONE = new SourceSet(0, Positions.only(0));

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
    relaySession.apply(digest(RANGE, RANGE, new Digest.Sum(WHOLE_ZONE, RANGE)));
  }

  @Test
  void oneTickMoreIsMalformed() {
    assertMalformed(digest(BEYOND, RANGE));
    assertMalformed(digest(RANGE, BEYOND));
    assertMalformed(digest(RANGE, RANGE, new Digest.Sum(WHOLE_ZONE, BEYOND)));
  }

  @Test
  void aSumOfAnUnknownMetricIsMalformed() {
    assertMalformed(
        digest(RANGE, RANGE, new Digest.Sum(new SourceSet(1, Positions.only(0)), RANGE)));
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
        new Digest(1, 0, 0, true, none, none, true, scaleFactors, List.of(), 0, none, List.of()));
  }

  private void assertMalformed(Digest digest) {
    assertThatThrownBy(() -> relaySession.apply(digest))
        .isInstanceOf(MalformedMessageException.class);
  }

  private static Digest digest(Interval filter, Interval extremes, Digest.Sum... sums) {
    return digest(new Sample(Interval.ZERO, filter, 0, 1, extremes), sums);
  }

  private static Digest digest(Sample sample, Digest.Sum... sums) {
    List<Digest.Update> updates = List.of(new Digest.Update(0, List.of(sample)));
    BitSet none = new BitSet();
    BitSet first = BitSet.valueOf(new long[] {1});
    return new Digest(1, 0, 0, true, first, none, true, List.of(), updates, 0, none, List.of(sums));
  }
}
