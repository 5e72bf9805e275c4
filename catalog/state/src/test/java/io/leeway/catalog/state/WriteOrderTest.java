package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.WriteKey.Check;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteOrderTest {
  private static final long NOW_US = 1_800_000_000L;
  private static final long DAY_US = 86_400_000_000L;

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);
  private int keys;

  WriteOrderTest() {
    catalog.apply(new Request("", new Command.Announce("c1", "c1:1", "c1:2")), NOW_US);
    apply(request(Check.STRICT, new Command.DeclareMetric(new Metric("load", "", 0, 100, 1))));
  }

  @Test
  void aTryCannotUndoALaterWriteOnceItsKeyAndItsSubjectAreForgotten() {
    Request first = request(Check.STRICT, put("50%"));
    apply(first);
    apply(request(Check.STRICT, put("1%")));
    for (int i = 0; i < Catalog.OUTCOMES_KEPT; i++) {
      apply(request(Check.STRICT, new DeleteQuery("other" + i)));
    }
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(apply(first)).isEqualTo(Kind.STALE);

    assertThat(catalog.queries().values())
        .extracting(StandingQuery::query)
        .containsExactly(put("1%").query());
    assertThat(apply(request(Check.STRICT, put("2%")))).isEqualTo(Kind.DONE);
  }

  @Test
  void aStaleTryChangesNothingAndDoesNotUseUpItsKey() {
    Request late = request(Check.STRICT, put("50%"));
    apply(request(Check.STRICT, put("1%")));
    byte[] before = catalog.toSnapshot();

    assertThat(apply(late)).isEqualTo(Kind.STALE);
    assertThat(catalog.toSnapshot()).isEqualTo(before);

    WriteKey again = new WriteKey(late.key().id(), Check.STRICT, catalog.writeSequence());
    assertThat(apply(new Request(again, late.command()))).isEqualTo(Kind.DONE);
  }

  @Test
  void aWriteThatChangedNothingStillOvertakesAnEarlierOne() {
    apply(request(Check.STRICT, put("1%")));
    Request late = request(Check.STRICT, put("50%"));
    apply(request(Check.STRICT, put("1%")));

    assertThat(apply(late)).isEqualTo(Kind.STALE);
  }

  @Test
  void aPlanEndsTheWritesOfEarlierPlansAndNoOthers() {
    Request held = request(Check.PLANNED, put("50%"));
    Request unplanned = request(Check.STRICT, put("2%"));
    apply(request(Check.STRICT, new Command.BeginWrite(Command.BeginWrite.Scope.PLAN)));
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(apply(held)).isEqualTo(Kind.STALE);
    assertThat(apply(unplanned)).isEqualTo(Kind.DONE);
    assertThat(apply(request(Check.PLANNED, put("1%")))).isEqualTo(Kind.DONE);
  }

  @Test
  void aNumberFromAnotherCatalogIsRefused() {
    assertThat(apply(new Request(new WriteKey("k", Check.STRICT, 99), put("1%"))))
        .isEqualTo(Kind.STALE);
  }

  @Test
  void thePartsOfARestoreCountUntilTheirOwnSubjectsAreWritten() {
    Request begin = request(Check.STRICT, new BeginWrite(BeginWrite.Scope.EVERYTHING));
    long begun = catalog.apply(begin, NOW_US).revision();
    apply(request(Check.STRICT, new DeleteQuery("q")));
    StandingQuery saved = new StandingQuery("q", put("1%").query(), 1, 0, "");

    assertThat(applyPart(begun, new Command.Configure(Settings.DEFAULT))).isEqualTo(Kind.DONE);
    assertThat(applyPart(begun, new Command.Configure(Settings.DEFAULT))).isEqualTo(Kind.DONE);
    assertThat(applyPart(begun, new Command.RestoreQueries(1, List.of(saved))))
        .isEqualTo(Kind.STALE);
  }

  @Test
  void aTryYieldsToALaterWriteOfAnyToken() {
    long after = catalog.writeSequence();
    apply(new Request(new WriteKey("later", Check.STRICT, after, "ci"), put("1%")));

    for (String token : List.of("ci", "other", "")) {
      assertThat(apply(new Request(new WriteKey("held", Check.STRICT, after, token), put("50%"))))
          .isEqualTo(Kind.STALE);
    }
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    assertThat(catalog.queries().values())
        .extracting(StandingQuery::changedBy)
        .containsExactly("ci");
  }

  @Test
  void aLateDeleteIsRefusedOnlyIfThereIsAQueryToLose() {
    Request harmless = request(Check.STRICT, new DeleteQuery("q"));
    Request harmful = request(Check.STRICT, new DeleteQuery("q"));
    apply(request(Check.STRICT, new DeleteQuery("q")));
    assertThat(apply(harmless)).isEqualTo(Kind.DONE);

    apply(request(Check.STRICT, put("1%")));

    assertThat(apply(harmful)).isEqualTo(Kind.STALE);
  }

  @Test
  void aPlainTryIsRefusedHoweverLongAProxyHeldIt() {
    Request first = request(Check.PLAIN, put("50%"));
    assertThat(apply(first)).isEqualTo(Kind.DONE);
    apply(request(Check.STRICT, put("1%")));
    deleteOthers(2 * Catalog.OUTCOMES_KEPT);
    byte[] before = catalog.toSnapshot();
    catalog = Catalog.fromSnapshot(before, scanner);

    assertThat(catalog.apply(first, NOW_US + 2 * DAY_US).kind()).isEqualTo(Kind.NEEDS_SEQUENCE);

    assertThat(catalog.toSnapshot()).isEqualTo(before);
  }

  @Test
  void aPlainTryCannotBringBackANameThatIsAmongTheLatestDeleted() {
    apply(request(Check.STRICT, new DeleteQuery("q")));
    deleteOthers(WriteOrder.DELETIONS_KEPT - 1);
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    assertThat(apply(request(Check.PLAIN, put("1%")))).isEqualTo(Kind.NEEDS_SEQUENCE);

    deleteOthers(1);

    assertThat(apply(request(Check.PLAIN, put("1%")))).isEqualTo(Kind.DONE);
  }

  @Test
  void aPlainRepetitionOvertakesAnEarlierTryAndMayNotChangeEvenALabel() {
    apply(request(Check.PLAIN, put("1%")));
    Request late = request(Check.STRICT, put("50%"));
    Metadata labelled = Metadata.of(Map.of("team", "a"), Map.of());

    assertThat(apply(request(Check.PLAIN, put("1%")))).isEqualTo(Kind.DONE);

    assertThat(apply(late)).isEqualTo(Kind.STALE);
    assertThat(apply(request(Check.PLAIN, new PutQuery("q", put("1%").query(), "", labelled))))
        .isEqualTo(Kind.NEEDS_SEQUENCE);
  }

  @Test
  void aPlainRestoreBeginsOnlyInACatalogThatNoClientHasWritten() {
    Request restore = request(Check.PLAIN, new BeginWrite(BeginWrite.Scope.EVERYTHING));

    assertThat(apply(restore)).isEqualTo(Kind.NEEDS_SEQUENCE);
    assertThat(new Catalog(scanner).apply(restore, NOW_US).kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void anEditHasTheOldAndTheNewText() {
    apply(request(Check.STRICT, put("1%")));

    assertThat(Edit.of(put("2%"), catalog))
        .containsExactly(new Edit("query q", "sum(load) within 1%", "sum(load) within 2%"));
  }

  @Test
  void whatCoordinatorsWriteForAlertsDoesNotKeepARestoreFromBeginning() {
    Request begin = request(Check.STRICT, new BeginWrite(BeginWrite.Scope.EVERYTHING));
    apply(new Request("own", new DeleteQuery(StandingQuery.RANKING_PREFIX + "q")));

    assertThat(apply(begin)).isEqualTo(Kind.DONE);
  }

  @Test
  void aRestoredQueryTakesThePlaceOfARankingWithItsId() {
    String id = StandingQuery.RANKING_PREFIX + "q";
    apply(new Request("own", new PutQuery(id, put("5%").query(), StandingQuery.RANKING_OWNER)));
    StandingQuery saved = new StandingQuery(id, put("1%").query(), 1, 0, "");

    apply(request(Check.STRICT, new Command.RestoreQueries(1, List.of(saved))));

    assertThat(catalog.queries().values())
        .extracting(StandingQuery::query)
        .containsExactly(saved.query());
  }

  @Test
  void aRankingNeverReplacesAUsersQuery() {
    String id = StandingQuery.RANKING_PREFIX + "q";
    apply(request(Check.STRICT, new PutQuery(id, put("1%").query())));

    PutQuery ranking = new PutQuery(id, put("5%").query(), StandingQuery.RANKING_OWNER);

    assertThat(apply(new Request("own", ranking))).isEqualTo(Kind.CONFLICT);
  }

  @Test
  void aLateRemovalOfARankingSparesTheUsersQueryThatHasTakenItsPlace() {
    String id = StandingQuery.RANKING_PREFIX + "q";
    apply(new Request("own", new PutQuery(id, put("5%").query(), StandingQuery.RANKING_OWNER)));
    StandingQuery saved = new StandingQuery(id, put("1%").query(), 1, 0, "");
    apply(request(Check.STRICT, new Command.RestoreQueries(1, List.of(saved))));

    apply(new Request("late", new DeleteQuery(id)));

    assertThat(catalog.queries()).containsKey(id);
    apply(request(Check.STRICT, new DeleteQuery(id)));
    assertThat(catalog.queries()).isEmpty();
  }

  private static PutQuery put(String bound) {
    return new PutQuery("q", Query.parse("sum(load) within " + bound));
  }

  private Request request(Check check, Command command) {
    return new Request(new WriteKey("key" + keys++, check, catalog.writeSequence()), command);
  }

  private void deleteOthers(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(apply(request(Check.PLAIN, new DeleteQuery("other" + keys)))).isEqualTo(Kind.DONE);
    }
  }

  private Kind applyPart(long begun, Command command) {
    return apply(new Request(new WriteKey("key" + keys++, Check.PART, begun), command));
  }

  private Kind apply(Request request) {
    return catalog.apply(request, NOW_US).kind();
  }

  @Test
  void aTokenThatKeepsMakingAnothersPlanStalePausesForEverLonger() {
    Command begin = new Command.BeginWrite(Command.BeginWrite.Scope.PLAN);
    apply(request(Check.STRICT, put("1%")));

    for (long pauseUs : new long[] {0, 2_000_000, 4_000_000, 8_000_000}) {
      Request planned = new Request(keyOf("admin", Check.PLANNED), new DeleteQuery("q"));
      apply(new Request(keyOf("team", Check.STRICT), begin));
      assertThat(apply(planned)).isEqualTo(Kind.STALE);
      assertThat(apply(planned)).isEqualTo(Kind.STALE);

      WriteKey next = keyOf("team", Check.STRICT);
      assertThat(catalog.mustPause(next, begin, NOW_US + pauseUs - 1)).isEqualTo(pauseUs > 0);
      assertThat(catalog.mustPause(next, begin, NOW_US + pauseUs)).isFalse();
      assertThat(catalog.mustPause(next, put("2%"), NOW_US)).isFalse();
      assertThat(catalog.mustPause(keyOf("third", Check.STRICT), begin, NOW_US)).isFalse();
    }
  }

  @Test
  void aStaleTryThatIsRepeatedBlindlyPausesNobody() {
    Command begin = new Command.BeginWrite(Command.BeginWrite.Scope.PLAN);
    apply(new Request(keyOf("script", Check.STRICT), begin));
    long seen = catalog.writeSequence();

    for (int count = 0; count < 5; count++) {
      apply(new Request(keyOf("team", Check.STRICT), begin));
      WriteKey stale = new WriteKey("key" + keys++, Check.PLANNED, seen, "script");
      assertThat(apply(new Request(stale, put("1%")))).isEqualTo(Kind.STALE);

      assertThat(catalog.mustPause(keyOf("team", Check.STRICT), begin, NOW_US)).isFalse();
    }
  }

  @Test
  void aPauseEndsOnceTheOtherTokenHasWritten() {
    for (int count = 0; count < 2; count++) {
      Request late = new Request(keyOf("admin", Check.STRICT), put("1%"));
      apply(new Request(keyOf("team", Check.STRICT), put("2%")));
      assertThat(catalog.certainRefusalOf(late.key(), late.command())).isNull();
      apply(late);
      assertThat(catalog.certainRefusalOf(late.key(), late.command())).isNotNull();
    }
    assertThat(catalog.mustPause(keyOf("team", Check.STRICT), put("2%"), NOW_US)).isTrue();

    apply(new Request(keyOf("admin", Check.STRICT), put("1%")));

    assertThat(catalog.mustPause(keyOf("team", Check.STRICT), put("2%"), NOW_US)).isFalse();
  }

  @Test
  void aTokenThatMayNotChangeAWindowNeverMakesItsHolderPause() {
    apply(
        request(Check.STRICT, new Command.Enrol("z", List.of(new Member("s0", new TreeMap<>())))));
    Command extend = new FleetChange.ExtendMaintenance("s0", 20_000_000, "holder");
    apply(new Request(keyOf("holder", Check.STRICT), maintenanceBy("holder")));

    for (int count = 0; count < 4; count++) {
      Request late = new Request(keyOf("rival", Check.STRICT), maintenanceBy("rival"));
      assertThat(apply(new Request(keyOf("holder", Check.STRICT), extend))).isEqualTo(Kind.DONE);
      assertThat(apply(late)).isEqualTo(Kind.STALE);

      assertThat(catalog.mustPause(keyOf("holder", Check.STRICT), extend, NOW_US)).isFalse();
    }
  }

  @Test
  void aPauseEndsOnceTheOtherTokensWriteHasFailed() {
    for (int count = 0; count < 2; count++) {
      Request late = new Request(keyOf("admin", Check.STRICT), put("1%"));
      apply(new Request(keyOf("team", Check.STRICT), put("2%")));
      apply(late);
    }
    assertThat(catalog.mustPause(keyOf("team", Check.STRICT), put("2%"), NOW_US)).isTrue();

    List<Member> fleet =
        IntStream.rangeClosed(0, Grouping.MAX_GROUPS)
            .mapToObj(n -> new Member("s" + n, new TreeMap<>(Map.of("rack", "r" + n))))
            .toList();
    apply(request(Check.STRICT, new Command.Enrol("z", fleet)));
    Command tooCostly = new PutQuery("q", Query.parse("sum(load) by (rack) within 1"));
    assertThat(apply(new Request(keyOf("admin", Check.STRICT), tooCostly))).isEqualTo(Kind.INVALID);

    assertThat(catalog.mustPause(keyOf("team", Check.STRICT), put("2%"), NOW_US)).isFalse();
  }

  private static Command maintenanceBy(String owner) {
    return new FleetChange.StartMaintenance("s0", List.of("s0"), null, 20_000_000, owner);
  }

  private WriteKey keyOf(String writer, Check check) {
    return new WriteKey("key" + keys++, check, catalog.writeSequence(), writer);
  }
}
