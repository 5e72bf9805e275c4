package io.leeway.coordinator.aggregation;

import static io.leeway.coordinator.ScriptedRelay.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LocalAggregatorTest {
  private static final long BEAT_US = 1_800_000;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 1_000, 1))
          .withZone(2, 0, "z", List.of(member("s"), member("t")));
  private final TermRegistry registry = Fixtures.registry();
  private final LiveTerm sum = Fixtures.termOf(registry, "sum(load) within 1");
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final int number = relay.add(sum, Slack.NONE);
  private final LocalAggregator own = newAggregator();

  @Test
  void aSupplementProvesNothingWithoutTheDigestThatItSupplements() {
    LocalAggregator missedTheFirst = newAggregator();
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    relay.say(BEAT_US / 2, true, update(number, 50));
    Claims supplement =
        relay.session.apply(
            coveringNothing(relay.digest(BEAT_US, false, relay.everyone(), List.of())));

    own.add(supplement, 0);
    missedTheFirst.add(supplement, 0);

    assertThat(missedTheFirst.evidence(0)).isNull();
    assertThat(valueOf(sum)).isEqualTo(Range.exactly(100));
  }

  @Test
  void aTermThatANewSessionHasYetToTallyIsNotWarmingUp() {
    own.add(
        relay.session.apply(
            coveringNothing(relay.digest(BEAT_US, true, relay.everyone(), List.of()))),
        0);
    own.amend(registry.terms(), 0);

    assertThat(own.summaryOf(sum).absences())
        .extracting(Absence::reason)
        .containsExactly(Reason.ZONE_SILENT);
  }

  @Test
  void aSecondDigestIsCountedOnce() {
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    assertThat(valueOf(sum)).isEqualTo(Range.exactly(100));

    own.add(relay.say(BEAT_US, true, update(number, 101)), 0);

    assertThat(valueOf(sum)).isEqualTo(Range.exactly(101));
    assertThat(own.summaryOf(sum).reporting()).isEqualTo(2);
  }

  @Test
  void aTallyCountsOnlyTheSourcesThatWerePresentWhenItWasClaimed() {
    own.add(
        relay.session.apply(
            relay.digest(BEAT_US, true, onlyTheFirst(), List.of(), update(number, 100))),
        0);

    own.add(
        relay.session.apply(
            coveringNothing(relay.digest(BEAT_US, false, relay.everyone(), List.of()))),
        0);

    assertThat(valueOf(sum)).isEqualTo(Range.exactly(100));
    assertThat(own.summaryOf(sum).reporting()).isOne();
  }

  @Test
  void aTallyIsNotTakenForTheNextSubjectThatHasItsNumber() {
    LiveTerm max = Fixtures.termOf(registry, "max(load) within 1");
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);

    relay.replace(number, max, Slack.NONE);
    relay.say(2 * BEAT_US, true, update(number, 60));

    own.amend(registry.terms(), 0);
    assertThat(own.summaryOf(max).reporting()).isZero();
  }

  @Test
  void aTermThatGetsAnotherOnesNumberDuringABeatDoesNotGetItsTotal() {
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    registry.remove("sum(load) within 1");
    LiveTerm max = Fixtures.termOf(registry, "max(load) within 1");

    own.amend(registry.terms(), 0);

    assertThat(own.summaryOf(max).reporting()).isZero();
    assertThat(own.summaryOf(max).accountedFor()).isEqualTo(2);
  }

  @Test
  void aZoneWhoseDigestThrowsCountsAsNotHeard() {
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    var absent = new UnknownSources(Unknown.INPUT_FAILED, Positions.only(1));
    Update update =
        new Update(number, Updates.Kind.WHOLE, KeyedSummary.EMPTY, List.of(absent), Double.NaN, 1);
    Claims contradictory =
        relay.session.apply(relay.digest(BEAT_US, false, onlyTheFirst(), List.of(), update));

    assertThatThrownBy(() -> own.add(contradictory, 0))
        .isInstanceOf(MalformedMessageException.class);

    assertThat(requireNonNull(own.amend(registry.terms(), 0)).zones()).isEmpty();
    assertThat(own.summaryOf(sum).reporting()).isZero();
  }

  @Test
  void aDigestThatChangesNothingCausesNoAmendment() {
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    assertThat(own.amend(List.of(), 0)).isNotNull();

    own.add(relay.say(BEAT_US, false), 0);

    assertThat(own.amend(List.of(), 0)).isNull();
  }

  @Test
  void aLaterDigestAmendsOnlyTheTermsWhoseTalliesItChanges() {
    LiveTerm max = Fixtures.termOf(registry, "max(load) within 1");
    int other = relay.add(max, Slack.NONE);
    LocalEvidence evidence = newEvidence();
    evidence.add(relay.say(BEAT_US, true, update(number, 100), update(other, 60)));
    evidence.takeRecounted(term -> {});
    Digest late = relay.digest(BEAT_US, false, relay.everyone(), List.of(), update(other, 70));
    late.covered().clear(number);

    evidence.add(relay.session.apply(late));

    assertThat(List.of(sum, max)).filteredOn(evidence::isSharpened).containsExactly(max);
    evidence.takeRecounted(term -> fail("no member has changed"));
  }

  @Test
  void aTermThatStillWaitsForAZoneIsAmendedOnlyOnceItsPatienceHasEnded() {
    Roster two = roster.withZone(3, 1, "y", List.of(member("u")));
    LiveTerm ofOne = Fixtures.termOf(registry, "max(load{id=~\"s|t\"}) within 1");
    ScriptedRelay first = new ScriptedRelay(two, 0);
    int wide = first.add(sum, Slack.NONE);
    first.add(ofOne, Slack.NONE);
    LocalAggregator both = aggregatorOf(two);
    both.await(1, 0, 0);
    both.add(first.session.apply(waiting(first)), 0);
    both.amend(registry.terms(), 0, 900_000);

    Digest late = first.digest(BEAT_US, false, first.everyone(), List.of(), update(wide, 100));
    both.add(first.session.apply(late), 0);
    both.amend(registry.terms(), 0, 900_000);

    assertThat(both.summaryOf(ofOne).reporting()).isEqualTo(2);
    assertThat(both.summaryOf(sum).reporting()).isZero();
    assertThat(both.dueAtUs()).isEqualTo(900_000);

    both.amend(registry.terms(), 900_000, 900_000);

    assertThat(both.summaryOf(sum).reporting()).isEqualTo(2);
    assertThat(both.dueAtUs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aTermThatWasPutOffIsAmendedAsSoonAsItsLastTallyHasCome() {
    Roster two = roster.withZone(3, 1, "y", List.of(member("u")));
    List<ScriptedRelay> relays = List.of(new ScriptedRelay(two, 0), new ScriptedRelay(two, 1));
    LocalAggregator both = aggregatorOf(two);
    for (ScriptedRelay one : relays) {
      one.add(sum, Slack.NONE);
      both.add(one.session.apply(waiting(one)), 0);
    }
    both.amend(registry.terms(), 0, 900_000);
    List<Integer> reporting = new ArrayList<>();

    for (ScriptedRelay one : relays) {
      both.add(one.say(BEAT_US, false, update(one.numberOf(sum), 100)), 0);
      both.amend(registry.terms(), 0, 900_000);
      reporting.add(both.summaryOf(sum).reporting());
    }

    assertThat(reporting).containsExactly(0, 3);
    assertThat(both.dueAtUs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void evidenceThatHasMovedToAnotherRosterTakesALaterDigest() {
    own.add(relay.say(BEAT_US, true, update(number, 100)), 0);
    own.amend(registry.terms(), 0);
    LocalAggregator moved = own.movedTo(roster);

    moved.add(relay.say(BEAT_US, false, update(number, 101)), 0);

    moved.amend(registry.terms(), 0);
    assertThat(moved.summaryOf(sum).values().range(0)).isEqualTo(Range.exactly(101));
  }

  @Test
  void aTermThatThrowsCostsOnlyItself() {
    LiveTerm failing = Fixtures.termOf(registry, "max(load) within 1");
    int other = relay.add(failing, Slack.NONE);
    List<String> failures = new ArrayList<>();
    LocalEvidence evidence = new LocalEvidence(BEAT_US, roster);
    evidence.add(relay.say(BEAT_US, true, update(number, 100), update(other, 60)));
    Set<Key> throwing =
        new HashSet<>() {
          @Override
          public void forEach(Consumer<? super Key> action) {
            throw new IllegalStateException("a bug");
          }
        };

    evidence.amend(
        List.of(
            new LocalEvidence.Request(failing, Listing.of(0, throwing, Range.ALL), false, 0),
            new LocalEvidence.Request(sum, Listing.ALL, false, 0)),
        new OutlierRegistry(),
        (work, failure) -> failures.add(work),
        Progress.IGNORED);

    assertThat(evidence.summaryOf(failing).absences().get(0).reason())
        .isEqualTo(Reason.INTERNAL_ERROR);
    assertThat(evidence.summaryOf(sum).values().listed())
        .containsExactly(KeyedValue.of(Key.NONE, 100, 100));
    assertThat(failures).hasSize(1);
  }

  @Test
  void endlessDigestsOfOneInstantStopCausingAmendments() {
    for (int repeat = 0; repeat < 1_000; repeat++) {
      own.add(relay.say(BEAT_US, true, update(number, repeat)), 0);
    }
    own.amend(List.of(), 0);

    own.add(relay.say(BEAT_US, true, update(number, 0)), 0);

    assertThat(own.dueAtUs()).isEqualTo(Long.MAX_VALUE);
  }

  private Range valueOf(LiveTerm term) {
    own.amend(registry.terms(), 0);
    return requireNonNull(own.summaryOf(term).values().get(Key.NONE)).range();
  }

  private static Digest coveringNothing(Digest digest) {
    digest.covered().clear();
    return digest;
  }

  /** Returns a first digest that has nobody yet. */
  private static Digest waiting(ScriptedRelay from) {
    Digest whole = from.digest(BEAT_US, true, new BitSet(), List.of());
    Presence nobody = new Presence(new BitSet(), new BitSet(), new BitSet(), new BitSet(), false);
    return new Digest(
        whole.session(), 0, BEAT_US, true, nobody, List.of(), whole.changes(), new BitSet());
  }

  private LocalAggregator aggregatorOf(Roster other) {
    return new LocalAggregator(
        new LocalEvidence(BEAT_US, other, registry.index(), new Summariser()),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);
  }

  private static BitSet onlyTheFirst() {
    return BitSet.valueOf(new long[] {1});
  }

  private static Member member(String id) {
    return new Member(id, new TreeMap<>());
  }

  private LocalAggregator newAggregator() {
    return new LocalAggregator(
        newEvidence(), new OutlierRegistry(), FailureListener.RETHROW, Progress.IGNORED);
  }

  private LocalEvidence newEvidence() {
    return new LocalEvidence(BEAT_US, roster, registry.index(), new Summariser());
  }
}
