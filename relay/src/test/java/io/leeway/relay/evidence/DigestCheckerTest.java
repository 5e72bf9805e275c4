package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.relay.evidence.DigestChecker.GroupUpdate;
import io.leeway.relay.evidence.DigestChecker.Proposal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DigestCheckerTest {
  private static final int SOURCES = 6;
  private static final List<Metric> METRICS = List.of(new Metric("load", "", 0, 1_000, 1));
  private static final List<Enrolled> ROSTER =
      IntStream.range(0, SOURCES).mapToObj(source -> new Enrolled("s" + source, 0)).toList();

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void whateverIsProposedEveryClaimIsTrue() {
    DigestChecker checker = new DigestChecker(1, SOURCES, 1);
    SessionState coordinator = new SessionState(SOURCES, 1);
    int kept = 0;
    for (long instantUs = 0; instantUs < 2_000; instantUs++) {
      InstantSamples samples = randomSamples(instantUs);
      Proposal proposal = randomProposal();
      Digest digest = checker.digest(samples, proposal, new BitSet(), true, 0);

      coordinator.apply(digest.present(), digest.scaleFactors(), digest.updates(), digest.groups());
      Claims claims = new Claims(coordinator);
      claims.add(digest.present(), digest.updates(), digest.groups());
      for (int source = 0; source < SOURCES; source++) {
        assertHolds(claims.value(source, 0), samples.sample(source, 0));
      }
      Pool pool = proposal.plan().pools().get(0);
      assertThat(claims.sum(pool.group()).contains(samples.sum(pool.group()))).isTrue();
      assertRanksHold(claims.ranked(pool.group()), samples.readings(pool.group()));
      GroupExtreme max = proposal.plan().bands().get(0).of();
      if (digest.kept().get(1)) {
        assertThat(claims.extremeIfKept(max).contains(requireNonNull(samples.extreme(max))))
            .isTrue();
      }
      if (digest.kept().get(0)) {
        kept++;
        assertThat(claims.sumIfKept(pool).contains(samples.sum(pool.group()))).isTrue();
      }
    }
    assertThat(kept).isBetween(100, 1_900);
  }

  @Test
  void aReportCannotBeFiledUnderAnotherInstantOrSource() {
    InstantSamples samples = new InstantSamples(5, ROSTER, METRICS);

    assertThatThrownBy(() -> samples.add(0, report(0, 6), metric -> true))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> samples.add(0, report(1, 5), metric -> true))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aSubtotalIsNotTakenToCountAMemberThatReportsLater() {
    DigestChecker checker = new DigestChecker(1, SOURCES, 1);
    SourceSet pair = new SourceSet(0, Positions.of(BitSet.valueOf(new long[] {0b11})));
    GroupUpdate both =
        new GroupUpdate(pair.sources(), new TreeMap<>(Map.of(0, 0L)), Map.of(), List.of());
    InstantSamples samples = new InstantSamples(0, ROSTER, METRICS);
    samples.add(0, report(0, 0), metric -> true);
    checker.digest(
        samples,
        new Proposal(List.of(), new BitSet(), List.of(both), PoolPlan.NONE),
        new BitSet(),
        false,
        0);
    assertThat(samples.hasSubtotal(pair)).isTrue();

    samples.add(1, report(1, 0), metric -> true);
    checker.digest(
        samples,
        new Proposal(List.of(), new BitSet(), List.of(), PoolPlan.NONE),
        new BitSet(),
        true,
        0);

    assertThat(samples.hasSubtotal(pair)).isFalse();
  }

  private static void assertRanksHold(@Nullable List<Interval> claimed, List<Interval> readings) {
    long[] lows = readings.stream().mapToLong(Interval::lo).sorted().toArray();
    long[] highs = readings.stream().mapToLong(Interval::hi).sorted().toArray();
    for (int rank = 0; claimed != null && rank < lows.length; rank++) {
      assertThat(claimed.get(rank).contains(new Interval(lows[rank], highs[rank]))).isTrue();
    }
  }

  private static void assertHolds(@Nullable Interval claim, @Nullable Sample truth) {
    if (truth == null) {
      assertThat(claim).isNull();
    } else {
      assertThat(requireNonNull(claim).contains(truth.reading())).isTrue();
    }
  }

  private InstantSamples randomSamples(long instantUs) {
    InstantSamples samples = new InstantSamples(instantUs, ROSTER, METRICS);
    samples.expected().set(0, SOURCES);
    for (int source = 0; source < SOURCES; source++) {
      if (random.nextInt(10) > 0) {
        samples.add(source, report(source, instantUs), metric -> random.nextBoolean());
      }
    }
    return samples;
  }

  private SourceReport report(int source, long instantUs) {
    int value = 100 + random.nextInt(20);
    Reading reading =
        random.nextInt(20) == 0
            ? Reading.UNKNOWN
            : new Reading(value, value + 1, Float.NaN, Float.NaN);
    Report report = new Report("s" + source, 1, 0, instantUs, 0, false, false, List.of(reading));
    return new SourceReport(
        report,
        new Member(report.source(), new TreeMap<>()),
        0,
        List.of("load"),
        List.of(new WildGuess()));
  }

  private Proposal randomProposal() {
    SourceSet group = new SourceSet(0, Positions.of(someSources()));
    Pool pool = new Pool(group, new HalfWidth(random.nextFloat(0.2f), true));
    ScaleFactor factor = new ScaleFactor(0, random.nextFloat(0.9f, 1.1f));
    GroupExtreme max = new GroupExtreme(group, Reduction.MAX);
    PoolPlan.Band band = new PoolPlan.Band(max, OptionalLong.empty(), HalfWidth.NONE);
    GroupUpdate report =
        new GroupUpdate(
            group.sources(),
            new TreeMap<>(Map.of(0, random.nextLong(-999, 999))),
            Map.of(max, new Interval(0, random.nextLong(256 * 130))),
            List.of(window(group, Ranks.Detail.COUNT), window(group, Ranks.Detail.READINGS)));
    List<GroupUpdate> reports = random.nextBoolean() ? List.of(report) : List.of();
    return new Proposal(
        List.of(factor),
        someSources(),
        reports,
        new PoolPlan(1, List.of(pool), List.of(band), List.of(), List.of()));
  }

  private PoolPlan.Window window(SourceSet group, Ranks.Detail detail) {
    long lo = 256 * random.nextLong(100, 120);
    return new PoolPlan.Window(
        group, new Interval(lo, lo + random.nextLong(2_000)), detail, Double.NaN);
  }

  private BitSet someSources() {
    return BitSet.valueOf(new long[] {random.nextInt(1 << SOURCES)});
  }

  private final class WildGuess implements SourceReport.Forecast {
    @Override
    public double noise() {
      return random.nextDouble();
    }

    @Override
    public double forecast(double value) {
      return value * random.nextDouble(0.8, 1.2);
    }
  }
}
