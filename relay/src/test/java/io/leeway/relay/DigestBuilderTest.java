package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Ticks;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.relay.evidence.InstantSamples;
import io.leeway.relay.evidence.SourceReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a zone's digests cost. Every value starts at 1,000, and pools have a slack of 10. */
class DigestBuilderTest {
  private static final Metric LOAD = new Metric("load", "", 0, 100_000, 1);
  private static final HalfWidth TEN = new HalfWidth((float) (10 / LOAD.tick()), false);

  private final Assignment assignment = assignment(6);
  private final DigestBuilder builder = new DigestBuilder(assignment);
  private long instantUs;

  DigestBuilderTest() {
    beat(0, 0, 0, 0, 0, 0);
  }

  @Test
  void oppositeMovesCancel() {
    pools(group(0, 1, 2));

    Digest digest = beat(500, -495, 0, 0, 0, 0);

    assertThat(digest.reports()).isZero();
    assertThat(digest.kept().get(0)).isTrue();
  }

  @Test
  void aGroupWhoseMembersAllMoveCostsOneReport() {
    pools(group(0, 1, 2, 3, 4, 5));

    assertThat(beat(50, 60, 70, 80, 90, 99).reports()).isOne();
    assertThat(beat(50, 60, 70, 80, 90, 99).reports()).isZero();
  }

  @Test
  void aSourceThatStrainsSeveralPoolsIsPassedOnInPlaceOfThem() {
    pools(group(0, 1), group(0, 2), group(0, 3));

    Digest digest = beat(500, 0, 0, 0, 0, 0);

    assertThat(digest.updates()).extracting(Digest.Update::position).containsExactly(0);
    assertThat(digest.groups()).isEmpty();
  }

  @Test
  void withMoreGroupsThanSourcesTheSourcesArePassedOn() {
    pools(pairs().toArray(SourceSet[]::new));

    assertThat(beat(900, -130, 370, -710, 1_500, 2_900).reports()).isLessThanOrEqualTo(6);
  }

  @Test
  void aMaxCostsAReportOnlyWhenItMovesWhicheverMemberLeads() {
    GroupExtreme max = new GroupExtreme(group(0, 1, 2), Reduction.MAX);
    builder.follow(
        new PoolPlan(
            1, List.of(), List.of(new Band(max, OptionalLong.empty(), TEN)), List.of(), List.of()));

    assertThat(beat(500, 0, 0, 0, 0, 0).reports()).isOne();
    assertThat(beat(-300, 505, 400, 0, 0, 0).reports()).isZero();
    assertThat(beat(0, 0, 0, 0, 0, 0).reports()).isOne();
  }

  @Test
  void aGroupFarBelowTheMaxMayRoam() {
    GroupExtreme max = new GroupExtreme(group(0, 1), Reduction.MAX);
    OptionalLong level = OptionalLong.of(LOAD.ticks(9_000, 9_000).lo());
    builder.follow(
        new PoolPlan(1, List.of(), List.of(new Band(max, level, TEN)), List.of(), List.of()));
    beat(0, 0, 0, 0, 0, 0);

    assertThat(beat(3_000, -900, 0, 0, 0, 0).reports()).isZero();
    assertThat(beat(8_100, 0, 0, 0, 0, 0).reports()).isOne();
  }

  @Test
  void aMedianInOneZoneCostsOneReport() {
    PoolPlan.Window median =
        new PoolPlan.Window(group(0, 1, 2, 3, 4), Interval.ZERO, Ranks.Detail.COUNT, 0.5);
    builder.follow(new PoolPlan(1, List.of(), List.of(), List.of(median), List.of()));

    Digest digest = beat(900, -400, 30, 700, -800, 0);

    assertThat(digest.reports()).isOne();
    Ranks ranks = digest.groups().get(0).ranks().get(0);
    assertThat(ranks.sharpen(Collections.nCopies(5, LOAD.anyValue())).get(2))
        .isEqualTo(LOAD.ticks(1_030, 1_030));
  }

  @Test
  void windowsThatWouldListEveryMemberCostNoMoreThanTheSources() {
    PoolPlan.Window all =
        new PoolPlan.Window(group(0, 1, 2, 3, 4), Ticks.ALL, Ranks.Detail.READINGS, Double.NaN);
    builder.follow(new PoolPlan(1, List.of(), List.of(), List.of(all, all), List.of()));

    assertThat(beat(0, 0, 0, 0, 0, 0).reports()).isEqualTo(6);
  }

  @Test
  void aSessionsFirstDigestTakesAboutTenBytesForEachValue() {
    Assignment large = assignment(200);
    Digest first = digest(large, new DigestBuilder(large), IntStream.range(0, 200).toArray());

    WireWriter out = new WireWriter();
    first.write(out);

    assertThat(out.toBytes().length).isLessThan(200 * 12);
  }

  @Test
  void manyQuietGroupsGetTheirFiltersInTheEnd() {
    List<Band> bands =
        pairs().stream()
            .map(pair -> new Band(new GroupExtreme(pair, Reduction.MAX), OptionalLong.empty(), TEN))
            .toList();
    builder.follow(new PoolPlan(1, List.of(), bands, List.of(), List.of()));
    assertThat(beat(0, 0, 0, 0, 0, 0).reports()).isEqualTo(6);

    IntStream.range(0, 15).forEach(beat -> beat(0, 0, 0, 0, 0, 0));

    assertThat(beat(0, 0, 0, 0, 0, 0).reports()).isZero();
  }

  private static List<SourceSet> pairs() {
    List<SourceSet> pairs = new ArrayList<>();
    for (int one = 0; one < 6; one++) {
      for (int other = 0; other < one; other++) {
        pairs.add(group(one, other));
      }
    }
    return pairs;
  }

  private void pools(SourceSet... groups) {
    builder.follow(
        new PoolPlan(
            1,
            Stream.of(groups).map(group -> new Pool(group, TEN)).toList(),
            List.of(),
            List.of(),
            List.of()));
  }

  private Digest beat(int... moves) {
    return digest(assignment, builder, moves);
  }

  private Digest digest(Assignment assigned, DigestBuilder session, int[] moves) {
    InstantSamples samples =
        new InstantSamples(++instantUs, assigned.sources(), assigned.metrics());
    samples.expected().set(0, moves.length);
    for (int source = 0; source < moves.length; source++) {
      double value = 1_000 + moves[source];
      Reading reading = new Reading(value, value, Float.NaN, Float.NaN);
      Report report = new Report("s" + source, 1, 0, instantUs, 0, false, false, List.of(reading));
      samples.add(
          source,
          new SourceReport(
              report,
              new Member(report.source(), new TreeMap<>()),
              0,
              List.of("load"),
              List.of(new Trend())),
          session.filteredMetrics(source));
    }
    return session.digest(
        samples, new Probe(instantUs, new BitSet(), List.of()), new BitSet(), true, 0);
  }

  private static SourceSet group(int... sources) {
    BitSet members = new BitSet();
    IntStream.of(sources).forEach(members::set);
    return new SourceSet(0, Positions.of(members));
  }

  private static Assignment assignment(int sources) {
    List<Enrolled> roster =
        IntStream.range(0, sources).mapToObj(source -> new Enrolled("s" + source, 0)).toList();
    return new Assignment(1, true, Timetable.DEFAULT, ReportTimes.SPREAD_US, List.of(LOAD), roster);
  }
}
