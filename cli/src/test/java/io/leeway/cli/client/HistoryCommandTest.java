package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCommandTest {
  private static final String SPAN = "from_us=0&until_us=3600000000&limit=";
  private static final String HISTORY =
      """
      {"query":"eu","answers":[{"timestamp_us":0,"expires_us":60000000,"revision":4,"status":"widened",\
      "lo":0,"hi":"Infinity","reason":"source_silent","members":30,"missing":2,\
      "summary":{"answers":33,"usable_answers":30,"usable":{"lo":100,"hi":102},"mixed":true}}],\
      "gaps":[{"from_us":60000000,"until_us":90000000}],"unanswered":["c2"]}""";

  private final StubCoordinator coordinator = new StubCoordinator();

  HistoryCommandTest() throws IOException {}

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void transitionsSayWhoWasMissingAndWhereThereIsNoRecord() {
    coordinator.reply(
        "GET /v1/transitions?query=eu&" + SPAN + "1000",
        200,
        """
        {"transitions":[{"query":"eu","timestamp_us":1000000,"revision":4,"coordinator":"c1",\
        "status":"widened","reason":"zone_silent","alert":"unknown","members":30,"missing":3,\
        "missing_sources":["s1"],"missing_zones":["ams"],"skipped":2}],"cut":false,"unanswered":["c2"]}""");
    coordinator.reply(
        "GET /v1/queries/eu/history?stale=true&resolution=minute&" + SPAN + "10000", 200, HISTORY);

    Run run = coordinator.leeway("history", "eu", "--until", "1970-01-01T02:00+01:00");

    assertThat(run.out().lines().skip(1).map(line -> line.replaceAll("\\d{4}-\\S+ \\S+", "T")))
        .containsExactly(
            "T  eu     unknown, widened  zone_silent (missing 3 of 30: s1, ...) in ams (after 2 changes that were not kept)",
            "T  eu     no record         until T");
    assertThat(run.err()).contains("did not give all of theirs: c2");
  }

  @Test
  void anOutageIsShownWithoutAnId() {
    coordinator.reply(
        "GET /v1/transitions?" + SPAN + "1000",
        200,
        """
        {"transitions":[],"cut":false,"gaps":[{"from_us":1,"until_us":40000000}],"unanswered":[]}""");

    Run run = coordinator.leeway("history", "--until", "1970-01-01T01:00Z");

    assertThat(run.out()).containsPattern("\\* +no record +until ");
  }

  @Test
  void aMixedSummaryShowsItsUsablePart() {
    coordinator.reply(
        "GET /v1/queries/eu/history?stale=true&label=site%3Dams&resolution=minute&" + SPAN + "1000",
        200,
        HISTORY);

    Run run =
        coordinator.leeway(
            "history", "eu", "--values", "--label", "site=ams", "--until", "1970-01-01T01:00Z");

    assertThat(run.out())
        .contains("[0, Infinity]  33 answers of which 30 usable [100.00, 102.00] source_silent");
  }

  @ParameterizedTest
  @CsvSource({
    "--since yesterday, is not a time",
    "--since 1h --until 2h, before --until",
    "--values, the id of one query",
    "eu --label a=b, need --values",
    "eu --values --resolution day, 'beat, minute or hour'"
  })
  void aMistakeIsExplained(String words, String advice) {
    assertThat(coordinator.leeway(("history " + words).split(" ")).err()).contains(advice);
  }
}
