package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.WriteKey.Check;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @EnumSource(names = {"STRICT", "OWN"})
  void aTryCannotUndoALaterWriteOnceItsKeyAndItsSubjectAreForgotten(Check check) {
    Request first = request(check, put("50%"));
    apply(first);
    apply(request(check, put("1%")));
    for (int i = 0; i < Catalog.OUTCOMES_KEPT; i++) {
      apply(request(Check.STRICT, new DeleteQuery("other" + i)));
    }
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(apply(first)).isEqualTo(Kind.STALE);

    assertThat(catalog.queries().values())
        .extracting(StandingQuery::query)
        .containsExactly(put("1%").query());
    assertThat(apply(request(check, put("2%")))).isEqualTo(Kind.DONE);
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
  void aRetryYieldsToItsOwnTokenAndToNoOther() {
    long after = catalog.writeSequence();
    apply(new Request(new WriteKey("later", Check.STRICT, after, "ci"), put("1%")));

    assertThat(apply(new Request(new WriteKey("held", Check.OWN, after, "ci"), put("50%"))))
        .isEqualTo(Kind.STALE);
    assertThat(apply(new Request(new WriteKey("other", Check.OWN, after, ""), put("2%"))))
        .isEqualTo(Kind.DONE);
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
  void aPlainTryThatAProxyHeldCannotUndoALaterWriteOnceItsKeyIsForgotten() {
    apply(new Request(undated("first", ""), put("50%")));
    apply(request(Check.STRICT, put("1%")));
    for (int i = 0; i < Catalog.OUTCOMES_KEPT; i++) {
      apply(request(Check.STRICT, new DeleteQuery("none")));
    }
    byte[] before = catalog.toSnapshot();
    catalog = Catalog.fromSnapshot(before, scanner);

    assertThat(apply(new Request(undated("first", ""), put("50%")))).isEqualTo(Kind.CONFLICT);

    assertThat(catalog.toSnapshot()).isEqualTo(before);
    assertThat(apply(new Request(undated("new", ""), put("2%")))).isEqualTo(Kind.DONE);
    assertThat(apply(new Request(undated("new", ""), put("2%")))).isEqualTo(Kind.DONE);
  }

  /** An hourly script that puts 5,000 queries again makes about as many writes. */
  @Test
  void aScriptThatWritesEveryDayMeetsNoMoreRefusalsAsTheDaysPass() {
    for (int day = 0; day < 5; day++) {
      assertThat(refusalsOfNewKeys(100_000, NOW_US + day * DAY_US)).isLessThan(10);
      catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    }
  }

  @Test
  void aFloodMakesNoKeyForgottenWithinADayAndLeavesNoTraceAfterTwo() {
    apply(new Request(undated("first", ""), put("50%")));
    refusalsOfNewKeys(300_000, NOW_US);
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    Request late = new Request(undated("first", ""), put("50%"));

    assertThat(catalog.apply(late, NOW_US + DAY_US - 1).kind()).isEqualTo(Kind.CONFLICT);

    refusalsOfNewKeys(1, NOW_US + DAY_US);
    assertThat(refusalsOfNewKeys(20_000, NOW_US + 2 * DAY_US)).isZero();
  }

  @Test
  void noNewWriteIsTakenForALateTry() {
    assertThat(refusalsOfNewKeys(200_000, NOW_US)).isZero();
  }

  @Test
  void aTokenThatHasFilledItsDayIsRefusedAloneAndUntilTheNext() {
    UndatedKeys known = new UndatedKeys();
    IntStream.range(0, UndatedKeys.MAX_KEYS_PER_TOKEN)
        .forEach(i -> known.add(undated("old" + i, "ci")));
    assertThat(known.refusalOf(undated("new", "ci"))).isNotNull();
    assertThat(known.refusalOf(undated("new", ""))).isNull();

    known.age(DAY_US);

    assertThat(known.refusalOf(undated("new", "ci"))).isNull();
    assertThat(known.refusalOf(undated("old0", "ci"))).isNotNull();
  }

  @Test
  @ExpectedToFail("Bug 106: a busy catalog forgets a plain key after a day or two")
  void aPlainTryIsRefusedHoweverLongAProxyHeldIt() {
    apply(new Request(undated("first", ""), put("50%")));
    apply(request(Check.STRICT, put("1%")));
    refusalsOfNewKeys(Catalog.OUTCOMES_KEPT + 100, NOW_US);
    refusalsOfNewKeys(1, NOW_US + DAY_US);

    Request late = new Request(undated("first", ""), put("50%"));

    assertThat(catalog.apply(late, NOW_US + 2 * DAY_US).kind()).isEqualTo(Kind.CONFLICT);
  }

  @Test
  void aTokensUndatedKeysAreAllKnownAndHoldUpFewOfItsNewOnesAndNoneOfAnothers() {
    UndatedKeys known = new UndatedKeys();
    IntStream.range(0, 100_000).forEach(i -> known.add(undated("old" + i, "ci")));

    assertThat(IntStream.range(0, 100_000)).allMatch(i -> known.mayHold(undated("old" + i, "ci")));
    assertThat(IntStream.range(0, 100_000).filter(i -> known.mayHold(undated("new" + i, "ci"))))
        .hasSizeLessThan(10);
    assertThat(IntStream.range(0, 100_000)).noneMatch(i -> known.mayHold(undated("old" + i, "")));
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

  private WriteKey undated(String id, String writer) {
    return new WriteKey(id, Check.STRICT, catalog.writeSequence(), writer, true);
  }

  private int refusalsOfNewKeys(int writes, long nowUs) {
    int refusals = 0;
    for (int i = 0; i < writes; i++) {
      Request request = new Request(undated("key" + keys++, ""), new DeleteQuery("none"));
      refusals += catalog.apply(request, nowUs).kind() == Kind.CONFLICT ? 1 : 0;
    }
    return refusals;
  }

  private Kind applyPart(long begun, Command command) {
    return apply(new Request(new WriteKey("key" + keys++, Check.PART, begun), command));
  }

  private Kind apply(Request request) {
    return catalog.apply(request, NOW_US).kind();
  }
}
