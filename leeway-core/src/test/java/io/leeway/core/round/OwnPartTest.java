package io.leeway.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.core.evidence.Mirror;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Digest.Update;
import io.leeway.core.link.Sample;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.roster.Member;
import io.leeway.core.roster.Roster;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OwnPartTest {
  private static final long BEAT_US = 1_800_000;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 1_000, 1))
          .withZone(2, 0, "z", List.of(new Member("s", new TreeMap<>())));
  private final Mirror mirror = new Mirror(1, roster.zones().get(0), roster.metrics());

  @Test
  void aSupplementProvesNothingWithoutTheDigestThatItSupplements() {
    OwnPart missedTheFirst = new OwnPart(BEAT_US, roster);
    OwnPart sawBoth = new OwnPart(BEAT_US, roster);

    sawBoth.add(mirror, applied(BEAT_US, true, List.of(update(100))), 0);
    applied(BEAT_US / 2, true, List.of(update(50)));
    Digest supplement = applied(BEAT_US, false, List.of());
    sawBoth.add(mirror, supplement, 0);
    missedTheFirst.add(mirror, supplement, 0);

    assertThat(missedTheFirst.evidence(0)).isNull();
    assertThat(sawBoth.evidence(0))
        .extracting(zone -> zone.value(0, 0))
        .isEqualTo(new Interval(100, 100));
  }

  private Digest applied(long instantUs, boolean first, List<Update> updates) {
    BitSet present = BitSet.valueOf(new long[] {1});
    BitSet none = new BitSet();
    Digest digest =
        new Digest(
            1, 0, instantUs, first, present, none, true, List.of(), updates, 0, none, List.of());
    mirror.apply(digest);
    return digest;
  }

  private static Update update(long ticks) {
    Interval exactly = new Interval(ticks, ticks);
    return new Update(0, List.of(new Sample(exactly, exactly, ticks, 0, exactly)));
  }
}
