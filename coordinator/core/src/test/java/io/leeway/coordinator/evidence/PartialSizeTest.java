package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.ScriptedRelay.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing that happens in one zone makes a partial that the links between peers cannot carry. */
class PartialSizeTest {
  private static final int SERVERS = 4_000;
  private static final int ZONES = 7;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 100, 1))
          .withZone(
              2,
              0,
              "a",
              IntStream.range(0, SERVERS)
                  .mapToObj(n -> new Member("s" + n, new TreeMap<>()))
                  .toList());
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final LocalEvidence evidence = new LocalEvidence(0, roster);
  private final List<ResolvedTerm> terms = new ArrayList<>();

  @Test
  void theServersOfAnOutageAreListedOnceAndNotForEachTerm() {
    IntStream.range(0, 500).forEach(level -> follow("count(load > " + level + ")"));
    BitSet present = new BitSet();
    new Random(1).ints(1_000, 0, SERVERS).forEach(present::set);
    evidence.add(relay.session.apply(relay.digest(0, true, present, List.of())));

    Partial partial = summarise();
    byte[] bytes = CoordinatorFrames.WIRE.encode(partial);

    assertThat(bytes.length).isLessThan(20_000);
    Partial received =
        ((Partial) CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(bytes)))
            .decodedBy(new SummaryReader());
    assertThat(received.summaries().get(499).absences())
        .isEqualTo(partial.summaries().get(499).absences())
        .extracting(absence -> absence.sources().size())
        .containsExactly(SERVERS - present.cardinality());
  }

  @Test
  void aZonesLongKeysAreLimitedAndItsOtherTermsLoseNothing() {
    for (int query = 0; query < 60; query++) {
      int number = follow("topk(1, sum by (path) (metric_" + query + "))");
      List<KeyedValue> values =
          IntStream.range(0, 130)
              .mapToObj(n -> KeyedValue.of(Key.of(n + "/" + number + "€".repeat(1_470)), 1, 1))
              .toList();
      relay.say(0, true, update(number, values));
    }
    evidence.add(relay.say(0, true, update(follow("sum(load)"), 7)));

    byte[] bytes = CoordinatorFrames.WIRE.encode(summarise());

    assertThat(bytes.length).isLessThan(16 << 20);
    assertThat(evidence.summaryOf(terms.get(0)).reporting()).isEqualTo(SERVERS);
    assertThat(evidence.summaryOf(terms.get(59)).absences())
        .extracting(Absence::reason)
        .containsExactly(Reason.OVER_LIMIT);
    assertThat(evidence.summaryOf(terms.get(60)).reporting()).isEqualTo(SERVERS);
  }

  @Test
  void longKeysInManyZonesStillFitAFrameAndASmallTermLosesNothing() {
    Roster zones = Roster.EMPTY.withMetric(1, new Metric("load", "", 0, 100, 1));
    for (int zone = 0; zone < ZONES; zone++) {
      zones =
          zones.withZone(
              2 + zone, zone, "z" + zone, List.of(new Member("s" + zone, new TreeMap<>())));
    }
    IntStream.range(0, 20 * ZONES)
        .forEach(n -> terms.add(Fixtures.resolve("topk(1, sum by (path) (metric_" + n + "))")));
    ResolvedTerm small = Fixtures.resolve("sum(load)");
    LocalEvidence ofAll = new LocalEvidence(0, zones);
    for (int zone = 0; zone < ZONES; zone++) {
      ScriptedRelay one = new ScriptedRelay(zones, zone);
      for (ResolvedTerm term : terms) {
        int number = one.add(term, Slack.NONE);
        one.say(0, true, update(number, number % ZONES == zone ? longKeys(number) : List.of()));
      }
      ofAll.add(one.say(0, true, update(one.add(small, Slack.NONE), 7)));
    }
    terms.add(small);

    // The terms come in two amendments, and a peer that missed those is sent them together.
    summarise(ofAll, terms.subList(0, 40));
    Partial last = summarise(ofAll, terms.subList(40, terms.size()));

    for (Partial partial : List.of(last, requireNonNull(ofAll.whole(term -> true)))) {
      assertThat(CoordinatorFrames.WIRE.encode(partial).length).isLessThan(Frame.MAX_BYTES);
    }
    assertThat(ofAll.summaryOf(small).reporting()).isEqualTo(ZONES);
    assertThat(terms).map(ofAll::summaryOf).allMatch(summary -> summary.accountedFor() == ZONES);
    assertThat(terms)
        .filteredOn(term -> ofAll.summaryOf(term).reporting() == ZONES)
        .hasSizeGreaterThan(40);
    assertThat(terms)
        .flatMap(term -> ofAll.summaryOf(term).absences())
        .map(Absence::reason)
        .containsOnly(Reason.OVER_LIMIT);
  }

  private static List<KeyedValue> longKeys(int term) {
    return IntStream.range(0, 130)
        .mapToObj(n -> KeyedValue.of(Key.of(n + "/" + term + "€".repeat(1_470)), 1, 1))
        .toList();
  }

  private int follow(String expression) {
    ResolvedTerm term = Fixtures.resolve(expression);
    terms.add(term);
    return relay.add(term, Slack.NONE);
  }

  private Partial summarise() {
    return summarise(evidence, terms);
  }

  private static Partial summarise(LocalEvidence evidence, List<ResolvedTerm> terms) {
    return requireNonNull(
        evidence.amend(
            terms.stream()
                .map(term -> new LocalEvidence.Request(term, Listing.ALL, false, 0))
                .toList(),
            new OutlierRegistry(),
            FailureListener.RETHROW,
            Progress.IGNORED));
  }
}
