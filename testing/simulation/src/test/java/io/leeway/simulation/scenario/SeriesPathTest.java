package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.EncodedReadings.NewNames;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Server expressions on their way to agents, and their values on the way back. */
class SeriesPathTest {
  private static final String RATE = "sum(rate(requests_total[10s])) within 1%";
  private static final String TOP = "topk(3, sum by (customer) (sessions)) within 1%";
  private static final List<String> SERVERS = List.of("a8", "a9", "b9", "c9");

  private record ZoneInstant(String zone, long instantUs) {}

  private final DigestTap digests = new DigestTap();
  private final ScenarioCluster scene = new ScenarioCluster(world -> world.network().tap(digests));
  private final Map<String, SourceHost> hosts = new HashMap<>();
  private final Map<String, List<Line>> pages = new HashMap<>();
  private final List<Message> sent = new ArrayList<>();
  private final Map<Message, Host> senders = new IdentityHashMap<>();

  /** Adds servers that have series and no gauges. No metric of theirs is declared. */
  SeriesPathTest() {
    SERVERS.forEach(this::addServer);
    scene.pages().noteSeriesOf("sessions");
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                sent.add(message);
                senders.put(message, from);
              }
            });
    scene.run(4 * BEAT_US);
  }

  @Test
  void aNewQueryIsBoundedWithinFiveSecondsAndDisturbsNoOther() {
    scene.put("rate", RATE);
    scene.run(10 * SECOND_US + 2 * BEAT_US);

    scene.put("top", TOP);
    List<Told> told = new ArrayList<>(scene.run(5 * SECOND_US));
    assertThat(last("top", told).status()).isEqualTo(Status.BOUNDED);
    scene.submit(new Command.DeleteQuery("top"));
    told.addAll(scene.run(3 * BEAT_US));

    assertThat(told)
        .map(Told::answer)
        .filteredOn(answer -> !answer.query().equals("top"))
        .allMatch(answer -> answer.status() == Status.BOUNDED);
    assertHolds(last("rate", told), 4 * 7);
  }

  @Test
  void aFewHundredQueriesAreAnsweredInSeveralTurns() {
    for (int number = 1; number <= 200; number++) {
      scene.put("q" + number, "sum(sessions) / max(sessions) * " + number + " within 1%");
    }
    scene.run(3 * BEAT_US);
    Host owner = scene.ownerOf("a");

    assertThat(scene.run(BEAT_US))
        .filteredOn(told -> told.by() == owner && told.answer().query().startsWith("q"))
        .hasSize(200)
        .map(Told::atUs)
        .satisfies(times -> assertThat(Set.copyOf(times)).hasSizeGreaterThan(1));
  }

  @Test
  void agentsDropExpressionsThatNoQueryNeeds() {
    scene.put("top", TOP);
    scene.run(3 * BEAT_US);
    assertThat(sentOf(Report.class))
        .anyMatch(report -> !report.readings().isEmpty() && report.expressions() != null);

    scene.submit(new Command.DeleteQuery("top"));
    scene.run(BEAT_US);
    sent.clear();
    scene.run(BEAT_US);

    assertThat(sentOf(Report.class))
        .as("only a server without the gauge is still asked for series of its name")
        .filteredOn(report -> !report.readings().isEmpty())
        .isNotEmpty()
        .allMatch(report -> report.expressions() == null);
    assertThat(subjectsCovered().values())
        .as("the fleet's sum and the site's max")
        .isNotEmpty()
        .allMatch(covered -> covered.cardinality() <= 2);
  }

  @Test
  void betweenBeatsOnlyTheGroupsOfQueriesThatAskAreReported() {
    scene.put("slow", "max(sessions{site=\"b\"}) within 1%");
    scene.put("often", "sum(sessions{site=\"a\"}) within 1% every 450ms");
    scene.put("gauge", "sum(load) within 1% every 450ms");
    scene.run(3 * BEAT_US);
    sent.clear();
    List<Told> told = scene.run(2 * BEAT_US);

    assertThat(boundedBeats("often", told).stream().distinct()).hasSize(8);
    Map<ZoneInstant, BitSet> covered = subjectsCovered();
    covered.keySet().removeIf(at -> Timetable.DEFAULT.isBeat(at.instantUs()));
    assertThat(covered)
        .as("four zones, at three instants after each of two beats")
        .hasSize(4 * 3 * 2)
        .allSatisfy(
            (at, subjects) -> assertThat(subjects.stream()).hasSize(at.zone().equals("a") ? 2 : 1));
    assertThat(sentOf(Digest.class))
        .filteredOn(
            digest -> zoneOf(digest).equals("a") && Timetable.DEFAULT.isBeat(digest.instantUs()))
        .flatMap(digests::updatesOf)
        .flatMap(update -> update.values().listed())
        .as("a beat sends again only the gauges, which move and add up to some 200")
        .isNotEmpty()
        .allMatch(value -> value.hi() < 1_000);
    assertThat(
            sentOf(Digest.class).stream()
                .filter(digest -> Timetable.DEFAULT.isBeat(digest.instantUs()))
                .mapToInt(Digest::reports)
                .sum())
        .as("at a beat, only the gauges of a zone cost a report")
        .isEqualTo(6);
    assertThat(sentOf(Digest.class))
        .filteredOn(digest -> !Timetable.DEFAULT.isBeat(digest.instantUs()))
        .map(Digest::reports)
        .as("a poll asks for exact values, so each group costs one report even if it has not moved")
        .satisfies(
            reports -> assertThat(reports.stream().mapToInt(n -> n).sum()).isEqualTo(4 * 3 * 2));
  }

  @Test
  void aFailoverCostsSeriesNoMoreAnswersThanGaugesAndEmptiesNoWindow() {
    scene.put("rate", RATE);
    scene.run(10 * SECOND_US + 2 * BEAT_US);
    scene.runPastBeat(-SECOND_US / 10);

    scene.ownerOf("a").kill();
    List<Told> told = new ArrayList<>(scene.run(4 * BEAT_US));
    scene.world.relaysOf("b").get(0).kill();
    told.addAll(scene.run(4 * BEAT_US));

    assertThat(boundedBeats("rate", told)).containsAll(boundedBeats("all", told));
    assertThat(told).noneMatch(one -> one.answer().reason() == Reason.WARMING_UP);
  }

  @Test
  void aSilentServerMayHoldAnyKeyAndADeclaredRangeSharpensThat() {
    scene.put("by", "sum by (customer) (sessions) within 1%");
    scene.put("max", "max(sessions) within 1%");
    scene.run(3 * BEAT_US);
    host("b9").kill();
    List<Told> told = scene.run(3 * BEAT_US);
    assertThat(last("by", told).groups())
        .isNotEmpty()
        .allMatch(group -> requireNonNull(group.result().range()).isOpen());

    scene.submit(new Command.DeclareMetric(new Metric("sessions", "", 0, 5_000, 1)));
    told = scene.run(5 * BEAT_US);
    assertThat(last("max", told).range()).isEqualTo(new Range(1_000, Double.POSITIVE_INFINITY));

    host("b9").start();
    scene.run(5 * BEAT_US);
    host("b9").kill();
    told = scene.run(5 * BEAT_US);

    assertThat(last("max", told).range()).isEqualTo(new Range(1_000, 5_000));
    assertThat(last("max", told).missingSources()).containsExactly("b9");
  }

  @Test
  void aSeriesLastHeardOutsideItsRangeIsNotAssumedInsideByAnyQuery() {
    scene.submit(new Command.DeclareMetric(new Metric("sessions", "", 0, 5_000, 1)));
    pages.put("b9", page(1, rank -> 9_000));
    scene.run(2 * BEAT_US);
    scene.put("most", "quantile(1, sessions) within 1%");
    scene.run(4 * BEAT_US);

    host("b9").kill();
    host("c9").kill();
    scene.run(3 * BEAT_US);
    scene.put("later", "max(sessions * 2) within 1%");
    scene.put("others", "max(sessions{site!=\"b\"}) within 1%");
    List<Told> told = scene.run(4 * BEAT_US);

    assertHolds(last("most", told), 9_000);
    assertHolds(last("later", told), 18_000);
    assertThat(last("others", told).range()).isEqualTo(new Range(1_000, 5_000));
  }

  @Test
  void aSumDoesNotHideAMemberThatWasBelowItsRange() {
    scene.submit(new Command.DeclareMetric(new Metric("sessions", "", 0, 5_000, 1)));
    SERVERS.forEach(id -> pages.put(id, page(1, rank -> id.equals("a9") ? -50 : 100)));
    scene.run(2 * BEAT_US);
    scene.put("total", "sum(sessions) within 1%");
    scene.run(4 * BEAT_US);

    host("a9").kill();

    assertHolds(last("total", scene.run(3 * BEAT_US)), 250);
  }

  @Test
  void anExplosionOfLabelsCostsOnlyThatServersPartInThatExpression() {
    scene.put("top", TOP);
    scene.put("total", "sum(sessions) within 1%");
    pages.put("a9", page(2_000, rank -> 1));
    List<Told> told = scene.run(4 * BEAT_US);

    assertThat(last("top", told).reason()).isEqualTo(Reason.OVER_LIMIT);
    assertThat(last("top", told).missingSources()).containsExactly("a9");
    assertThat(last("total", told).status()).isEqualTo(Status.BOUNDED);
    assertThat(last("all", told).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aTotalStaysPreciseBesideAnExpressionWithManyKeys() {
    SERVERS.forEach(id -> pages.put(id, page(300, rank -> 1e9 + rank / 11.0)));
    scene.put("top", TOP);
    scene.put("total", "sum(sessions) within 26000");

    assertThat(last("total", scene.run(4 * BEAT_US)).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aRankingSoonListsFewKeysAndFollowsANewLeader() {
    SERVERS.forEach(id -> pages.put(id, page(300, rank -> 1_000.0 / rank)));
    scene.put("top", TOP);
    scene.run(5 * SECOND_US);
    assertThat(sentOf(Fragment.class)).isNotEmpty();

    List<Told> told = scene.run(6 * BEAT_US);
    sent.clear();
    scene.run(BEAT_US);
    assertThat(answers("top", told)).allMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(sentOf(Fragment.class)).isEmpty();
    assertThat(sentOf(Digest.class))
        .isNotEmpty()
        .allMatch(digest -> digest.changes().updates().length() < 100);

    pages.put("c9", page(300, rank -> rank == 250 ? 9_000 : 1_000.0 / rank));
    Answer answer = last("top", scene.run(3 * BEAT_US));
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    assertThat(answer.result().ranking()).map(Ranked::source).containsExactly("c250", "c1", "c2");
  }

  @Test
  void aRankingsFirstAnswerIsBoundedThoughOnlyOneZoneHasItsLeader() {
    SERVERS.forEach(id -> pages.put(id, page(300, rank -> 1_000.0 / rank)));
    pages.put("c9", page(300, rank -> rank == 250 ? 1_400 : 1_000.0 / rank));
    scene.put("top", TOP);

    assertThat(answers("top", scene.run(5 * SECOND_US)))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE && answer.missing() == 0)
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  /** Only one zone lists each newcomer, and the others' bound for the rest makes it too wide. */
  @Test
  void aRankingWithANewLeaderAtEveryBeatComesToListEnoughKeys() {
    SERVERS.forEach(id -> pages.put(id, page(300, rank -> 1_000.0 / rank)));
    scene.put("top", TOP);
    scene.run(12 * BEAT_US);

    for (int beat = 0; beat < 30; beat++) {
      int newcomer = 300 - beat;
      pages.put("c9", page(300, rank -> rank == newcomer ? 1_500 : 1_000.0 / rank));
      List<Told> told = scene.run(BEAT_US);
      if (beat >= 20) {
        assertThat(last("top", told).status()).isEqualTo(Status.BOUNDED);
      }
    }
  }

  @Test
  void aQuantileIsAsPreciseAsItsBoundAsks() {
    SERVERS.forEach(id -> pages.put(id, page(5, rank -> 453_240_440_381.0122 + 1e6 * rank)));
    scene.put("median", "quantile(0.5, sessions) within 31500");
    scene.run(4 * BEAT_US);

    List<Told> told = scene.run(3 * BEAT_US);

    assertThat(answers("median", told)).allMatch(answer -> answer.status() == Status.BOUNDED);
    assertHolds(last("median", told), 453_243_440_381.0122);
  }

  /** Each server has the other keys in an order of its own, so their bound far exceeds them. */
  @Test
  void aRankingListsMoreKeysBeforeItsFallingLeaderMeetsTheBoundOfTheRest() {
    scene.put("top", "topk(1, sum by (customer) (sessions)) within 1%");
    setLeader(1_000);
    scene.run(30 * BEAT_US);
    scene.runPastBeat(SECOND_US / 2);

    for (double leader : List.of(700.0, 390.0, 80.0)) {
      setLeader(leader);
      assertThat(last("top", scene.run(BEAT_US)).status()).isEqualTo(Status.BOUNDED);
    }
  }

  private void setLeader(double sessions) {
    for (String id : SERVERS) {
      int own = SERVERS.indexOf(id);
      pages.put(id, page(33, rank -> rank == 1 ? sessions : rank % 4 == own ? 200 - rank : 0));
    }
  }

  @Test
  void aCloseRankingIsListedInFull() {
    for (String id : SERVERS) {
      int shift = 75 * SERVERS.indexOf(id);
      pages.put(id, page(300, rank -> 1 + (rank + shift) % 300));
    }
    scene.put("top", TOP);
    scene.run(3 * BEAT_US + SECOND_US);

    assertThat(answers("top", scene.run(12 * BEAT_US)))
        .allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void anAgentThatMakesUpKeysOfTheWrongShapeCostsOnlyItsOwnValues() {
    scene
        .world
        .network()
        .corrupt(
            host("a9"),
            message -> List.of(message instanceof Report report ? withBlankKeys(report) : message));
    scene.put("by", "sum by (customer) (sessions) within 1%");

    assertThat(last("by", scene.run(4 * BEAT_US)).groups()).hasSize(5);
  }

  @Test
  void aRelayThatMiscountsItsGroupsCostsOnlyItsOwnZone() {
    scene.put("top", TOP);
    scene.put("elsewhere", "sum(sessions{site=\"b\"}) within 1%");
    scene.run(3 * BEAT_US);
    for (Host relay : scene.world.relaysOf("a")) {
      digests.ignore(relay);
      scene
          .world
          .network()
          .corrupt(
              relay,
              message -> List.of(message instanceof Digest one ? withStranger(one) : message));
    }
    scene.run(BEAT_US);
    List<Told> told = scene.run(4 * BEAT_US);

    assertThat(answers("top", told)).noneMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(answers("elsewhere", told)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void aQueryIsRefusedIfItsServersHaveAllTheExpressionsThatTheyMay() {
    for (int n = 0; n < EncodedReadings.MAX_EXPRESSIONS; n++) {
      scene.put("q" + n, "sum(m%d{site=\"a\"}) within 1".formatted(n));
    }
    scene.run(SECOND_US / 2);
    scene.put("other", "sum(another{site=\"b\"}) within 1");
    List<Outcome> outcomes = new ArrayList<>();
    scene
        .ownerOf("a")
        .request(
            api ->
                api.submit(
                    "more",
                    new Command.PutQuery("more", Query.parse("sum(more) within 1")),
                    outcomes::add));
    scene.run(SECOND_US / 2);

    assertThat(outcomes).singleElement().asString().contains("a1 already evaluates 4096");
  }

  @Test
  void oneTokenMayUseOnlyHalfOfAServersExpressionsHoweverItPutsThem() {
    List<String> ofNobody = sumsOver("{site=\"none\"}");
    assertThat(putAtOnce("idle", "greedy", ofNobody)).hasSameSizeAs(ofNobody);

    assertThat(putAtOnce("wide", "greedy", sumsOver(""))).hasSize(2048);
    assertThat(putAtOnce("top", "modest", List.of(TOP))).hasSize(1);
    assertThat(last("top0", scene.run(3 * BEAT_US)).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void theOlderQueriesKeepTheirExpressionsWhenACoordinatorRestarts() {
    scene.put("top", TOP);
    scene.run(BEAT_US);
    List<String> newer = sumsOver("");
    IntStream.range(0, newer.size()).forEach(n -> scene.put("a" + n, newer.get(n)));
    scene.run(BEAT_US);

    scene.world.log().compact(scene.ownerOf("a").coordinatorApi().catalog().toSnapshot());
    scene.world.coordinators().forEach(Host::kill);
    scene.world.coordinators().forEach(Host::start);

    assertThat(last("top", scene.run(6 * BEAT_US)).status()).isEqualTo(Status.BOUNDED);
  }

  /** More than a server can evaluate. */
  private static List<String> sumsOver(String selector) {
    return IntStream.rangeClosed(0, EncodedReadings.MAX_EXPRESSIONS)
        .mapToObj(n -> "sum(m%d%s) within 1".formatted(n, selector))
        .toList();
  }

  /** Returns the outcomes of those that were accepted. */
  private List<Outcome> putAtOnce(String prefix, String owner, List<String> texts) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int n = 0; n < texts.size(); n++) {
      Command.PutQuery put = new Command.PutQuery(prefix + n, Query.parse(texts.get(n)), owner);
      scene.ownerOf("a").request(api -> api.submit(put.id(), put, outcomes::add));
    }
    scene.run(BEAT_US);
    assertThat(outcomes).hasSameSizeAs(texts);
    return outcomes.stream().filter(outcome -> outcome.kind() == Outcome.Kind.DONE).toList();
  }

  private static Report withBlankKeys(Report report) {
    EncodedReadings honest = report.expressions();
    if (honest == null) {
      return report;
    }
    NewNames<Key> blank =
        new NewNames<>(
            honest.keys().first(), Collections.nCopies(honest.keys().names().size(), Key.NONE));
    return new Report(
        report.source(),
        report.incarnation(),
        report.sentAtUs(),
        report.instantUs(),
        report.orderId(),
        report.wantsTime(),
        report.leaving(),
        report.readings(),
        new EncodedReadings(honest.edition(), honest.expressions(), blank, honest.body()));
  }

  /** Leaves out of the first subject a source that the zone does not have. */
  private static Digest withStranger(Digest digest) {
    var stranger = new UnknownSources(Unknown.NOT_EVALUATED, Positions.only(99));
    Update update =
        new Update(
            0,
            Updates.Kind.WHOLE,
            KeyedSummary.EMPTY,
            List.of(stranger),
            Double.NaN,
            RowCodec.MOST_BITS);
    Digest.Changes changes =
        new Digest.Changes(
            digest.changes().plans(), List.of(), Update.encode(List.of(update)), true, 1);
    return new Digest(
        digest.session(),
        digest.sentAtUs(),
        digest.instantUs(),
        digest.first(),
        digest.presence(),
        digest.ranges(),
        changes,
        digest.covered());
  }

  private void addServer(String id) {
    String site = id.substring(0, 1);
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    hosts.put(id, host);
    pages.put(id, page(5, rank -> 1_000.0 / rank));
    scene
        .world
        .timeline()
        .every(
            BEAT_US / 2,
            () -> host.publish(new Page(id, Map.of(), requireNonNull(pages.get(id)), true)));
  }

  private static List<Line> page(int customers, IntToDoubleFunction sessionsByRank) {
    List<Line> lines = new ArrayList<>(List.of(new Line("requests_total", "code", "200", 7)));
    IntStream.rangeClosed(1, customers)
        .mapToObj(
            rank ->
                new Line("sessions", "customer", "c" + rank, sessionsByRank.applyAsDouble(rank)))
        .forEach(lines::add);
    return lines;
  }

  private SourceHost host(String id) {
    return requireNonNull(hosts.get(id));
  }

  /** Returns the subjects that any of an instant's digests spoke for. */
  private Map<ZoneInstant, BitSet> subjectsCovered() {
    Map<ZoneInstant, BitSet> covered = new HashMap<>();
    for (Digest digest : sentOf(Digest.class)) {
      ZoneInstant at = new ZoneInstant(zoneOf(digest), digest.instantUs());
      covered.computeIfAbsent(at, first -> new BitSet()).or(digest.covered());
    }
    return covered;
  }

  private String zoneOf(Digest digest) {
    return Stream.of("a", "b", "c", "d")
        .filter(site -> scene.world.relaysOf(site).contains(senders.get(digest)))
        .findAny()
        .orElseThrow();
  }

  private <T> List<T> sentOf(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private static List<Answer> answers(String query, List<Told> told) {
    List<Answer> answers =
        told.stream().map(Told::answer).filter(answer -> answer.query().equals(query)).toList();
    assertThat(answers).isNotEmpty();
    return answers;
  }

  private static Answer last(String query, List<Told> told) {
    List<Answer> answers = answers(query, told);
    return answers.get(answers.size() - 1);
  }

  private static List<Long> boundedBeats(String query, List<Told> told) {
    return answers(query, told).stream()
        .filter(answer -> answer.status() == Status.BOUNDED)
        .map(Answer::timestampUs)
        .toList();
  }

  private static void assertHolds(Answer answer, double value) {
    Range range = requireNonNull(answer.range());
    assertThat(value).isBetween(range.lo() - 1e-6, range.hi() + 1e-6);
  }
}
