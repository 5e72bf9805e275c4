package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.ScriptedRelay.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A digest that no honest relay could send costs that relay its link, or its zone a tally. */
class HostileDigestTest {
  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 100, 1))
          .withZone(
              2,
              0,
              "a",
              List.of(new Member("s", new TreeMap<>()), new Member("t", new TreeMap<>())));
  private final TermRegistry registry = Fixtures.registry();
  private final LiveTerm sum = Fixtures.termOf(registry, "sum(load) within 1");
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final int number = relay.add(sum, new Slack(new HalfWidth(0.5f, true), null));

  @ParameterizedTest
  @ValueSource(
      doubles = {Double.MAX_VALUE, -Double.MAX_VALUE, Double.POSITIVE_INFINITY, Double.MIN_VALUE})
  void theLargestValuesAndFactorsGiveAnIntervalAndNeverNaN(double value) {
    relay.say(0, true, update(number, value));

    for (float factor : List.of(Float.MAX_VALUE, Float.MAX_VALUE, Float.MIN_VALUE)) {
      assertThat(summaryOf(sum, relay.session.apply(scaled(number, factor))).values().listed())
          .singleElement()
          .matches(filter -> filter.lo() <= filter.hi());
    }
  }

  @ParameterizedTest
  @ValueSource(floats = {0, -1, Float.NaN, Float.POSITIVE_INFINITY})
  void aScaleFactorMustBePositiveAndFinite(float factor) {
    assertMalformed(scaled(number, factor));
  }

  @Test
  void anUnknownSubjectCanBeNeitherScaledNorUpdatedNorCovered() {
    Digest covering = honest();
    covering.covered().set(number + 1);

    assertMalformed(covering);
    assertMalformed(scaled(number + 1, 2));
    assertMalformed(relay.digest(0, true, relay.everyone(), List.of(), update(number + 1, 1)));
  }

  @Test
  void anUnknownSourceCanBeNeitherPresentNorATwin() {
    Digest present = honest();
    Digest twin = honest();
    present.presence().present().set(2);
    twin.presence().twins().set(2);

    assertMalformed(present);
    assertMalformed(twin);
  }

  @Test
  void aSourceIsLeftOutOnlyOnceAndOnlyOfItsOwnGroup() {
    relay.session.apply(leavingOut(Positions.only(0), Positions.only(1)));

    assertMalformed(leavingOut(Positions.only(1), Positions.only(1)));
    assertMalformed(leavingOut(Positions.only(2)));
    assertMalformed(leavingOut(Positions.of(new BitSet())));
  }

  @Test
  void outliersMustBeKnownSourcesOfKnownMetricsEachOnce() {
    Outliers stranger = Outliers.none(0);
    stranger.above().set(2);
    relay.session.apply(withOutliers(Outliers.none(0)));

    assertMalformed(withOutliers(Outliers.none(1)));
    assertMalformed(withOutliers(Outliers.none(0), Outliers.none(0)));
    assertMalformed(withOutliers(stranger));
  }

  @Test
  void aDigestCannotNameAPlanThatWasNeverSentOrGoBackToAnEarlierOne() {
    relay.session.apply(honest());

    assertMalformed(withCounts(2, 1));
    assertMalformed(withCounts(0, 1));
  }

  @Test
  void aDigestCannotMiscountItsReports() {
    relay.session.apply(withCounts(1, 1));

    assertMalformed(withCounts(1, 0));
  }

  /** Otherwise one small zone could put the median of the whole fleet where it liked. */
  @Test
  void aQuantileOfAGaugeCountsNoMoreValuesThanTheGroupHasMembers() {
    LiveTerm median = Fixtures.termOf(registry, "quantile(0.5, load) within 1");
    int bins = relay.add(median, Slack.NONE);
    Combiner counts = new Combiner(Combination.DISTRIBUTION);
    counts.addServer("s", List.of(KeyedValue.of(Key.NONE, 1, 1), KeyedValue.of(Key.NONE, 50, 50)));
    List<KeyedValue> two = counts.summary(Listing.ALL).listed();
    counts.addServer("s", List.of(KeyedValue.of(Key.NONE, 50, 50)));
    List<KeyedValue> three = counts.summary(Listing.ALL).listed();
    List<KeyedValue> offset = new ArrayList<>(three);
    offset.add(KeyedValue.of(Key.of("x"), -9, -9));

    assertThat(summaryOf(median, relay.say(0, true, update(bins, two))).reporting()).isEqualTo(2);
    assertThat(summaryOf(median, relay.say(0, true, update(bins, three))).reporting()).isZero();
    assertThat(summaryOf(median, relay.say(0, true, update(bins, offset))).reporting()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"one, 2", "too/many, 0"})
  void aKeyThatHasOnlyACeilingIsCheckedLikeAnyOther(String other, int reporting) {
    LiveTerm ranking = Fixtures.termOf(registry, "topk(1, sum by (k) (m)) within 1");
    Slack.Band band = new Slack.Band(new Range(0, 1), new Range(0, 2));
    int ranked = relay.add(ranking, new Slack(HalfWidth.NONE, band));
    List<KeyedValue> values =
        Stream.of("good", other)
            .map(key -> KeyedValue.of(new Key(List.of(key.split("/"))), 9, 9))
            .toList();
    relay.say(0, true, update(ranked, values));

    Claims unchanged = relay.say(1_000, true);

    assertThat(unchanged.tallies().ceilings().size(ranked)).isEqualTo(values.size());
    assertThat(summaryOf(ranking, unchanged).reporting()).isEqualTo(reporting);
  }

  @Test
  void aSessionKeepsOnlySoManyCentres() {
    List<KeyedValue> values =
        IntStream.range(0, 10_000).mapToObj(key -> KeyedValue.of(Key.of("k" + key), 1, 1)).toList();
    int kept = 0;

    for (int query = 0; query < Layout.MAX_CELLS / values.size() + 2; query++) {
      ResolvedTerm term = Fixtures.resolve("topk(1, sum by (k) (m" + query + "))");
      relay.say(0, true, update(relay.add(term, Slack.NONE), values));
      kept +=
          relay
              .session
              .centresOf(new Subject(term.question(), Positions.of(relay.everyone())))
              .size();
    }

    assertThat(kept).isBetween(Layout.MAX_CELLS / 2, Layout.MAX_CELLS);
  }

  /** Bug 3620. A cell that is the same as the one before it takes a bit or two. */
  @ParameterizedTest
  @EnumSource(Updates.Kind.class)
  void eachCellOfAnUpdateCostsAByteOrAStep(Updates.Kind kind) {
    int cells = 10_000;
    KeyedSummary values =
        new KeyedSummary(Collections.nCopies(cells, KeyedValue.of(Key.NONE, 1, 1)), null);
    int ranked = relay.add(Fixtures.resolve("topk(1, sum by (k) (m))"), Slack.NONE);
    Update update = new Update(ranked, kind, values, List.of(), Double.NaN, 1);
    Digest digest = relay.digest(0, true, relay.everyone(), List.of(), update);

    relay.session.apply(digest);

    assertThat(digest.changes().updates().length() + relay.session.steps()).isGreaterThan(cells);
  }

  @ParameterizedTest
  @CsvSource({"2000, 1000", "7001, 30"})
  void aRowThatListsMoreThanAnyCombinerWouldIsRefusedInADigestAndInAPartial(int keys, int length) {
    List<KeyedValue> large =
        Collections.nCopies(keys, KeyedValue.of(Key.of("x".repeat(length)), 1, 1));
    WireWriter partial = new WireWriter();
    new Summaries()
        .add(1, TermSummary.NOTHING.withValues(new KeyedSummary(large, null)))
        .write(partial);

    assertThatThrownBy(() -> relay.say(0, true, update(number, large)))
        .hasMessage("a summary lists too much");
    assertThatThrownBy(
            () -> new SummaryReader().read(Bytes.of(partial.toBytes()).decode(Summaries::read)))
        .hasMessage("a summary lists too much");
  }

  private TermSummary summaryOf(LiveTerm term, Claims claims) {
    LocalEvidence evidence =
        new LocalEvidence(claims.digest().instantUs(), roster, registry.index(), new Summariser());
    evidence.add(claims);
    evidence.amend(
        List.of(new LocalEvidence.Request(term, Listing.ALL, false, 0)),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);
    return evidence.summaryOf(term);
  }

  private Digest honest() {
    return relay.digest(0, true, relay.everyone(), List.of(), update(number, 1));
  }

  private Digest scaled(int subject, float factor) {
    return relay.digest(
        0, true, relay.everyone(), List.of(new Digest.ScaleFactor(subject, factor)));
  }

  private Digest leavingOut(Positions... sources) {
    List<UnknownSources> unknown =
        Stream.of(sources).map(some -> new UnknownSources(Unknown.INPUT_FAILED, some)).toList();
    Update update =
        new Update(number, Updates.Kind.WHOLE, KeyedSummary.EMPTY, unknown, Double.NaN, 1);
    return relay.digest(0, true, relay.everyone(), List.of(), update);
  }

  private Digest withOutliers(Outliers... outliers) {
    return with(
        Stream.of(outliers).map(some -> new RangeCheck(new BitSet(), some)).toList(),
        honest().changes());
  }

  private Digest withCounts(long plans, int groups) {
    return with(
        List.of(),
        new Digest.Changes(plans, List.of(), honest().changes().updates(), true, groups));
  }

  private Digest with(List<RangeCheck> ranges, Digest.Changes changes) {
    return new Digest(1, 0, 0, true, honest().presence(), ranges, changes, honest().covered());
  }

  private void assertMalformed(Digest digest) {
    assertThatThrownBy(() -> relay.session.apply(digest))
        .isInstanceOf(MalformedMessageException.class);
  }
}
