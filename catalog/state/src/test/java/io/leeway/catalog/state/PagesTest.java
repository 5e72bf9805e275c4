package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.Versions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagesTest {
  private static final String TEXT = "max(load) by (site) > 9 tolerate 2 missing";
  private static final Excused DEAD = Excused.of(Set.of("dead"));

  private final Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));
  private long nowUs = 1_000;
  private int version = Versions.STORED;

  PagesTest() {
    apply(new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)));
    put("hot", TEXT, Map.of());
    put("other", TEXT, Map.of());
  }

  @Test
  void aWriteThatWasDecidedOnAnOlderVersionIsIgnored() {
    Page first = row("ams").opened(1, DEAD, 3);
    write("hot", first);
    Page closing = row("ams").moved(Page.Phase.CLOSING, 2);
    write("hot", row("ams").opened(2, Excused.NOBODY, 3));
    write("hot", closing);
    assertThat(row("ams").phase()).isEqualTo(Page.Phase.OPEN);

    end("ams");
    write("hot", first);
    assertThat(row("ams").phase()).isEqualTo(Page.Phase.GONE);
  }

  @Test
  void aPageThatVersionNineWroteAfterDroppingItsEndIsReplayed() {
    version = 9;
    put("hot", TEXT, Map.of("note", "x".repeat(3_500)));
    Page overNothing = row("s0").opened(1, DEAD, 3);
    for (int site = 0; site < 1_800; site++) {
      open("s" + site);
      end("s" + site);
    }

    write("hot", overNothing);

    assertThat(row("s0").phase()).isEqualTo(Page.Phase.OPEN);
  }

  @Test
  void aSnapshotHasTheRowsAndTheEndsAndEachListOnce() {
    Excused many =
        Excused.of(IntStream.range(0, 2_000).mapToObj("server-%05d"::formatted).toList());
    IntStream.range(0, 100).forEach(site -> write("hot", row("s" + site).opened(1, many, 3)));
    apply(new PageChange.BeginPost(7, List.of(end("s0"))));

    Catalog read = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));
    assertThat(read.pages().of("hot")).hasSize(99).isEqualTo(catalog.pages().of("hot"));
    assertThat(read.pages().ends().all()).hasSize(1).isEqualTo(catalog.pages().ends().all());
    assertThat(catalog.toSnapshot()).hasSizeLessThan(40_000);
  }

  @Test
  void aPageOutlastsANewBoundAwaitsNobodyUnderANewConditionAndEndsWithItsQuery() {
    open("ams");
    put("hot", TEXT.replace("tolerate", "within 1% tolerate"), Map.of());
    assertThat(row("ams").phase()).isEqualTo(Page.Phase.OPEN);
    assertThat(row("ams").excused()).isEqualTo(DEAD);

    put("hot", TEXT.replace('9', '8'), Map.of());
    assertThat(row("ams").phase()).isEqualTo(Page.Phase.CLOSING);
    assertThat(row("ams").excused().contains("anyone")).isTrue();

    apply(new Command.DeleteQuery("hot"));
    assertThat(catalog.pages().of("hot")).isEmpty();
    assertThat(catalog.pages().ends().all()).extracting(PageEnds.End::query).containsExactly("hot");
  }

  @Test
  void newWaitsKeepAPageOpenAndStartItsWaitAgain() {
    open("ams");
    put("hot", TEXT.replace("tolerate", "for 1m tolerate"), Map.of());

    assertThat(row("ams").phase()).isEqualTo(Page.Phase.OPEN);
    assertThat(row("ams").excused()).isEqualTo(DEAD);
    assertThat(row("ams").hasFinishedItsWait()).isFalse();
  }

  @Test
  void newWaitsInTheLogOfVersionElevenCloseAPageAsTheyDidThen() {
    version = 11;
    open("ams");
    put("hot", TEXT.replace("tolerate", "for 1m tolerate"), Map.of());

    assertThat(row("ams").phase()).isEqualTo(Page.Phase.CLOSING);
    assertThat(row("ams").excused()).isEqualTo(Excused.EVERYBODY);
  }

  @Test
  void aPageEndsUnderItsOldLabelsAndGoesOnUnderTheNew() {
    open("ams");
    put("hot", TEXT, Map.of("team", "web"));

    assertThat(row("ams").excused()).isEqualTo(DEAD);
    assertThat(catalog.pages().ends().all())
        .extracting(PageEnds.End::metadata)
        .containsExactly(Metadata.NONE);
  }

  @Test
  void aPageIsNumberedOnlyWhileAnEndOfItsGroupMayBeOnItsWay() {
    open("ams");
    apply(new PageChange.BeginPost(1, List.of(end("ams"))));
    apply(new PageChange.SettlePost(1, "am"));
    assertThat(open("ams").number()).isZero();
    assertThat(catalog.pages().ends().all()).isEmpty();

    apply(new PageChange.BeginPost(2, List.of(end("ams"))));
    assertThat(open("ams").number()).isEqualTo(1);

    end("ams");
    nowUs += CatalogTimes.LATEST_POST_US;
    assertThat(open("ams").number()).isZero();
  }

  @Test
  void aFloodLeavesRoomForItsOverflowAndAnotherQueryAndItsOldestEndsAreForgotten() {
    List<String> sites =
        IntStream.range(0, 1_000).mapToObj(site -> site + "x".repeat(5_000)).toList();
    sites.forEach(this::open);
    assertThat(catalog.pages().of("hot")).hasSizeBetween(300, 400);
    write("hot", Page.none(Page.OVERFLOW).opened(1, DEAD, 3));
    write("other", Page.none(new TreeMap<>()).opened(1, DEAD, 3));
    assertThat(catalog.pages().rowOf("hot", Page.OVERFLOW).isActive()).isTrue();
    assertThat(catalog.pages().of("other")).hasSize(1);

    for (String site : sites) {
      open(site);
      apply(new PageChange.BeginPost(1, List.of(end(site))));
      apply(new PageChange.SettlePost(1, "am"));
    }
    assertThat(catalog.pages().ends().all())
        .hasSizeBetween(700, 800)
        .last()
        .matches(end -> end.page().labels().get("site").startsWith("999"));

    for (int site = 0; site < 4_000; site++) {
      open(site + "y".repeat(5_000));
      end(site + "y".repeat(5_000));
    }
    assertThat(catalog.pages().ends().all().size()).as("undelivered ends").isBetween(2_900, 3_100);
    assertThat(catalog.pages().ends().all())
        .last()
        .matches(end -> end.page().labels().get("site").startsWith("3999"));
  }

  @Test
  void anEndKeepsItsListUntilNewerOnesNeedTheRoom() {
    for (int site = 0; site < 60; site++) {
      write("hot", row("s" + site).opened(1, Excused.of(Set.of(site + "x".repeat(50_000))), 3));
      end("s" + site);
    }

    List<PageEnds.End> ends = catalog.pages().ends().all();
    assertThat(ends).hasSize(60);
    assertThat(ends.get(0).page().excused()).isEqualTo(Excused.EVERYBODY);
    assertThat(ends.get(59).page().excused().ids()).hasSize(1);
    assertThat(row("s59").excused()).isEqualTo(Excused.NOBODY);
  }

  @Test
  void listsOfTheExcusedCrowdOutNoPage() {
    for (int site = 0; site < 100; site++) {
      write("hot", row("s" + site).opened(1, Excused.of(Set.of(site + "x".repeat(50_000))), 3));
    }

    assertThat(catalog.pages().of("hot")).hasSize(100);
    assertThat(row("s0").excused().ids()).hasSize(1);
    assertThat(row("s99").excused()).isEqualTo(Excused.NOBODY);
  }

  @Test
  void aPageEndsUnderLabelsThatItsServerNoLongerHasAndGoesOn() {
    SortedMap<String, String> first = new TreeMap<>(Map.of("build", "1"));
    SortedMap<String, String> second = new TreeMap<>(Map.of("build", "2"));
    write("hot", row("ams").opened(1, DEAD, 3).labelled(first));
    write("hot", row("ams").labelled(second));

    Catalog read = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));
    assertThat(read.pages().of("hot").values())
        .extracting(Page::serverLabels)
        .containsExactly(second);
    assertThat(read.pages().ends().all())
        .extracting(end -> end.page().serverLabels())
        .containsExactly(first);

    write("hot", row("ams").labelled(first));
    assertThat(catalog.pages().ends().all())
        .extracting(end -> end.page().serverLabels())
        .containsExactly(second);
  }

  @Test
  void everyUndeliveredEndOfAWideRecoveryIsKept() {
    for (String id : List.of("a", "b", "c", "d")) {
      put(id, TEXT, Map.of());
      apply(
          new Command.PutQuery(
              id,
              Query.parse(TEXT),
              "",
              Metadata.of(Map.of(), Map.of("runbook", id.repeat(3_900)))));
      for (int site = 0; site < 450; site++) {
        write(id, Page.none(new TreeMap<>(Map.of("site", "s" + site))).opened(nowUs, DEAD, 3));
      }
      apply(new Command.DeleteQuery(id));
    }

    assertThat(catalog.pages().ends().all().size()).isEqualTo(1_800);
  }

  @Test
  void aPageNamesNoServerOfAFormerCondition() {
    Page named = open("ams").naming(List.of("old"));
    apply(
        new PageChange.NameServers(
            List.of(PageChange.Row.of(requireNonNull(catalog.queries().get("hot")), named))));
    assertThat(row("ams").servers()).containsExactly("old");

    put("hot", "max(load{pool='y'}) by (site) > 9", Map.of());

    assertThat(row("ams").servers()).isEmpty();
  }

  @Test
  void sendersSeeTheNewDateOfAnAlertThatAFastClockPut() {
    long rightUs = nowUs;
    nowUs += 3_600_000_000L;
    put("early", TEXT, Map.of());
    nowUs = rightUs;

    apply(new TimeChange.RescheduleQueries(catalog.revision()));

    assertThat(catalog.alertsAndRankings()).containsExactlyElementsOf(catalog.queries().values());
  }

  private Page open(String site) {
    write("hot", row(site).opened(nowUs, DEAD, 3));
    return row(site);
  }

  private long end(String site) {
    write("hot", row(site).moved(Page.Phase.GONE, nowUs));
    return row(site).version();
  }

  private Page row(String site) {
    return catalog.pages().rowOf("hot", new TreeMap<>(Map.of("site", site)));
  }

  private void write(String query, Page row) {
    apply(
        new PageChange.Write(
            List.of(PageChange.Row.of(requireNonNull(catalog.queries().get(query)), row))));
  }

  private void put(String id, String text, Map<String, String> labels) {
    apply(new Command.PutQuery(id, Query.parse(text), "", Metadata.of(labels, Map.of())));
  }

  private void apply(Command command) {
    catalog.apply(new LogEntry.Request(WriteKey.unchecked(""), command, version), ++nowUs);
  }
}
