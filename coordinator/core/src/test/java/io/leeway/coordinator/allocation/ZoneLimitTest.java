package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Plan;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.ExpressionOrder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that are all admitted can ask more of one zone than its relay or its link can take. */
class ZoneLimitTest {
  private static final int SERVERS = 15_000;
  private static final int QUERIES = 1_000;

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
  private final TermRegistry registry = Fixtures.registry();
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final TermSubjects ofTerms = new TermSubjects();
  private final ZonePlan zone = new ZonePlan(relay.session, ofTerms);

  @Test
  void theNewestLargeTermsAreOverTheLimitUntilThereIsRoomAndASmallOneIsNot() {
    Positions all = Positions.of(relay.everyone());
    List<LiveTerm> terms = IntStream.range(0, QUERIES).mapToObj(this::count).toList();
    terms.forEach(term -> zone.add(term, all, null));
    LiveTerm bystander = Fixtures.termOf(registry, "sum(load) within 1");
    zone.add(bystander, Positions.only(7), null);
    LiveTerm newest = terms.get(QUERIES - 1);
    relay.follow(requireNonNull(zone.takeChanges()));

    assertThat(zone.subjectOf(terms.get(0))).isNotNull();
    assertThat(zone.subjectOf(bystander)).isNotNull();
    assertThat(summaryOf(newest).absences())
        .containsExactly(new Absence(0, all, Reason.OVER_LIMIT, false));

    IntStream.range(0, QUERIES / 2).forEach(n -> registry.remove(countQuery(n)));
    ofTerms.releaseUnused();
    zone.dropUnused();
    relay.follow(requireNonNull(zone.takeChanges()));

    assertThat(relay.numberOf(newest)).isNotNegative();
    assertThat(summaryOf(newest).absences()).isEmpty();
  }

  @Test
  void oneTokenCannotTakeAllTheRoom() {
    Positions all = Positions.of(relay.everyone());
    IntStream.range(0, QUERIES).forEach(level -> zone.add(countOf("greedy", level), all, null));
    LiveTerm bystander = countOf("another", QUERIES);

    zone.add(bystander, all, null);

    assertThat(zone.subjectOf(bystander)).isNotNull();
  }

  @Test
  void aStandingQueryThatWasFirstAQuestionIsNoLongerChargedToQuestions() {
    Map<Integer, Integer> tokens = new TreeMap<>();
    for (String owner : List.of(StandingQuery.QUESTION_OWNER, "ops")) {
      StandingQuery query =
          new StandingQuery("q" + tokens.size(), Query.parse("max(depth) within 1"), 1, 0, owner);
      zone.add(registry.put(query).terms().get(0), Positions.only(7), null);
      Optional.ofNullable(zone.takeChanges())
          .ifPresent(
              plan -> {
                plan.added().forEach(it -> tokens.put(it.number(), it.token()));
                plan.promoted().forEach(it -> tokens.put(it.number(), it.token()));
              });
    }

    assertThat(tokens.values()).anyMatch(token -> token != ExpressionOrder.TOKEN_OF_QUESTIONS);
  }

  /**
   * A JVM can use nine tenths of its heap at least. A relay of version 5 is taken to have 64 MB.
   */
  @ParameterizedTest(name = "{0} terms over {1} servers in {2} MB")
  @CsvSource({"5000, 1150, 256", "5000, 570, 128", "5000, 320, 64", "230, 5000, 64"})
  void oneTokenHasRoomForAFleetsQueries(int terms, int servers, long heapMegabytes) {
    long usableBytes = heapMegabytes == 64 ? 64 << 20 : (heapMegabytes << 20) * 9 / 10;
    ZonePlan plan =
        new ZonePlan(
            new RelaySession(
                1,
                roster.zones().get(0),
                roster.metrics(),
                () -> usableBytes,
                source -> false,
                source -> false),
            ofTerms);
    BitSet selected = new BitSet();
    selected.set(0, servers);
    Positions members = Positions.of(selected);
    List<LiveTerm> all = IntStream.range(0, terms).mapToObj(n -> countOf("ops", n)).toList();

    all.forEach(term -> plan.add(term, members, null));

    assertThat(all).allMatch(term -> plan.subjectOf(term) != null);
  }

  @Test
  void aPlanOfManyLargeSelectionsIsSmall() {
    for (int n = 0; n < 500; n++) {
      BitSet allButARack = relay.everyone();
      allButARack.clear(5 * n, 5 * n + 5);
      zone.add(count(n), Positions.of(allButARack), null);
    }
    Plan plan = requireNonNull(zone.takeChanges());

    byte[] bytes = Frame.relayCodec().encode(plan);

    assertThat(bytes.length).isLessThan(1 << 20);
    assertThat(((Plan) Frame.relayCodec().decode(ByteBuffer.wrap(bytes))).added())
        .isEqualTo(plan.added());
  }

  private TermSummary summaryOf(LiveTerm term) {
    LocalEvidence evidence = new LocalEvidence(0, roster);
    evidence.add(relay.say(0, true));
    evidence.amend(
        List.of(new LocalEvidence.Request(term, Listing.ALL, false, 0)),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);
    return evidence.summaryOf(term);
  }

  private LiveTerm count(int level) {
    return Fixtures.termOf(registry, countQuery(level));
  }

  private LiveTerm countOf(String owner, int level) {
    Query query = Query.parse(countQuery(level));
    return registry.put(new StandingQuery("q" + level, query, 1, 0, owner)).terms().get(0);
  }

  private static String countQuery(int level) {
    return "count(load > " + level + ") within 1";
  }
}
