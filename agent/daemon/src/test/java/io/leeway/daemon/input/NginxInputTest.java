package io.leeway.daemon.input;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.daemon.FakeEndpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NginxInputTest {
  @TempDir Path folder;
  private final FakeEndpoint status = new FakeEndpoint();
  private Path log;
  private NginxInput input;
  private Reader reader;
  private int requests = 1_000;
  private int underWay;

  @BeforeEach
  void takeTheFirstSample() throws IOException {
    log = Files.createFile(folder.resolve("access.log"));
    log("/before-the-agent", 500);
    input = new NginxInput(Endpoint.of(status.url()), log, Sampling.DEFAULT);
    reader = new Reader(input);
    sampleAfter(0);
  }

  @AfterEach
  void close() {
    input.close();
    status.close();
  }

  @Test
  void leavesOutTheAgentsOwnRequests() throws IOException {
    log("/a", 200);
    log("/b", 404);
    log("/c", 200);
    log("/d", 502);
    log(status.lastTarget(), 200);
    InputSample sample = sampleAfter(4);

    assertThat(sample.get("nginx_requests_per_second")).isEqualTo(4);
    assertThat(sample.get("nginx_connections")).isEqualTo(7);
    assertThat(sample.get("error_rate")).isEqualTo(25);
  }

  @Test
  void knowsItsOwnRequestsByTheirParametersToo() throws IOException {
    input.close();
    input =
        new NginxInput(
            Endpoint.of(URI.create(status.url() + "?from=agent")), log, Sampling.DEFAULT);
    reader = new Reader(input);
    sampleAfter(0);
    log("/a", 500);
    assertThat(status.lastTarget()).startsWith("/page?from=agent&");
    log(status.lastTarget(), 200);

    assertThat(sampleAfter(1).get("error_rate")).isEqualTo(100);
  }

  @Test
  void aClientCannotForgeAnError() throws IOException {
    log("/\\x22 500 0 \\x22", 400);
    assertThat(sampleAfter(1).get("error_rate")).isZero();
  }

  @Test
  void anIdleServerHasNoErrorsButADeadOneIsUnknown() {
    assertThat(sampleAfter(0).get("error_rate")).isZero();

    status.fail();
    InputSample sample = reader.next();
    assertThat(input.metrics()).allMatch(metric -> Double.isNaN(sample.get(metric)));
    assertThat(reader.problem()).contains("status 500");
  }

  @Test
  void aLogThatCannotBeUnderstoodIsNotALogWithoutErrors() throws IOException {
    Files.writeString(log, "{\"status\":500}\n", APPEND);
    InputSample sample = sampleAfter(1);

    assertThat(sample.get("error_rate")).isNaN();
    assertThat(sample.get("nginx_requests_per_second")).isEqualTo(1);
    assertThat(reader.problem()).contains("combined format");
  }

  @Test
  void saysSoWhenTheUrlIsSomeOtherPage() {
    status.serve("<html>Welcome to nginx!</html>");
    reader.next();
    assertThat(reader.problem()).contains("stub_status");
  }

  @Test
  void aLogThatStopsDoesNotLeaveItsLastErrorRateForALongWindow() throws IOException {
    input.close();
    input =
        new NginxInput(
            Endpoint.of(status.url()),
            log,
            new Sampling(Duration.ofSeconds(1), Duration.ofMinutes(5)));
    reader = new Reader(input);
    sampleAfter(0);
    log("/a", 200);
    assertThat(sampleAfter(1).get("error_rate")).isZero();
    for (int second = 0; second < 4; second++) {
      sampleAfter(100);
    }

    assertThat(sampleAfter(100).get("error_rate")).isNaN();
  }

  @Test
  void aClientsRequestForTheStatusPagesPathCounts() throws IOException {
    log("/page", 502);
    log("/a", 200);
    log(status.lastTarget(), 200);
    assertThat(sampleAfter(2).get("error_rate")).isEqualTo(50);
  }

  @Test
  void aLineInAnotherFormatLeavesTheErrorRateUnknownForAWindow() throws IOException {
    log("/a", 200);
    Files.writeString(log, "{\"status\":500}\n", APPEND);
    assertThat(sampleAfter(2).get("error_rate")).isNaN();
    for (int second = 0; second < 5; second++) {
      sampleAfter(0);
    }
    assertThat(sampleAfter(0).get("error_rate")).isZero();
  }

  /** The log may have grown to any length again by the next sample. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aTruncationLeavesTheErrorRateUnknownForAWindow(int linesSince) throws IOException {
    log("/a", 200);
    log("/b", 200);
    assertThat(sampleAfter(2).get("error_rate")).isZero();
    log("/lost", 500);
    Files.writeString(log, "");
    for (int line = 0; line < linesSince; line++) {
      log("/c", 200);
    }

    assertThat(sampleAfter(1 + linesSince).get("error_rate")).isNaN();
    assertThat(reader.problem()).contains("truncated");
    // The first line of a log that was seen empty follows no verified tail either.
    for (int second = 0; second < (linesSince == 0 ? 5 : 4); second++) {
      log("/d", 500);
      assertThat(sampleAfter(1).get("error_rate")).isNaN();
    }
    log("/d", 500);
    assertThat(sampleAfter(1).get("error_rate")).isEqualTo(100);
  }

  @Test
  void aTruncationOfALogThatWasEmptyHidesNoFailure() throws IOException {
    startWithAnEmptyLog();
    truncateBetweenAFailureAndASuccess();
  }

  private void truncateBetweenAFailureAndASuccess() throws IOException {
    log("/lost", 500);
    Files.writeString(log, "");
    log("/a", 200);

    assertThat(sampleAfter(2).get("error_rate")).isIn(Double.NaN, 50.0);
  }

  @Test
  void aRequestThatWasUnderWayIsMissedFromAnEmptyLogOnceItHasEnded() throws IOException {
    startWithAnEmptyLog();
    underWay = 1;
    assertThat(sampleAfter(1).get("error_rate")).isNaN();
    for (int second = 0; second < 5; second++) {
      sampleAfter(0);
    }
    assertThat(sampleAfter(0).get("error_rate")).isZero();
    underWay = 0;
    log("/lost", 504);
    Files.writeString(log, "");
    log("/a", 200);

    assertThat(sampleAfter(1).get("error_rate")).isNaN();
    for (int second = 0; second < 5; second++) {
      log("/d", 500);
      sampleAfter(1);
    }
    assertThat(sampleAfter(0).get("error_rate")).isEqualTo(100);
  }

  @Test
  void aTruncationJustAfterARenamingHidesNoFailure() throws IOException {
    rotateByRenaming();
    truncateBetweenAFailureAndASuccess();
  }

  @Test
  void theOldLinesOfALogThatReplacesAnotherAreNotCountedAgain() throws IOException {
    replaceALogInUse();
    for (int line = 0; line < 10; line++) {
      log("/long-ago", 500);
    }
    log("/a", 200);

    assertThat(sampleAfter(1).get("error_rate")).isNaN();
    assertThat(reader.problem()).contains("rotated");
    for (int second = 0; second < 5; second++) {
      log("/b", 200);
      sampleAfter(1);
    }
    assertThat(sampleAfter(0).get("error_rate")).isZero();
  }

  @Test
  void oneOldLineOfALogThatReplacesAnotherIsNotCountedAgain() throws IOException {
    replaceALogInUse();
    log("/long-ago", 500);
    log("/a", 200);

    assertThat(sampleAfter(1).get("error_rate")).isIn(Double.NaN, 0.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRotationLeavesTheErrorRateUnknownForAWindowAndNoLonger(boolean isSeenEmpty)
      throws IOException {
    replaceALogInUse();
    if (isSeenEmpty) {
      assertThat(sampleAfter(0).get("error_rate")).isNaN();
    }
    for (int second = 0; second < 5; second++) {
      log("/a", 500);
      assertThat(sampleAfter(3).get("error_rate")).isNaN();
    }
    log("/a", 500);
    assertThat(sampleAfter(3).get("error_rate")).isEqualTo(100);
  }

  @Test
  void aHoleInTheLogLeavesTheErrorRateUnknownUntilTheWindowHasPassedIt() throws IOException {
    input.close();
    Sampling sampling = new Sampling(Duration.ofSeconds(1), Duration.ofSeconds(40));
    input = new NginxInput(Endpoint.of(status.url()), log, sampling);
    reader = new Reader(input);
    for (int second = 0; second < 25; second++) {
      sampleAfter(1);
    }
    for (int second = 0; second < 45; second++) {
      log("/a", 200);
      double percent = sampleAfter(1).get("error_rate");
      if (second < 38) {
        assertThat(percent).isNaN();
      }
    }
    assertThat(sampleAfter(0).get("error_rate")).isZero();
  }

  private void startWithAnEmptyLog() throws IOException {
    input.close();
    Files.writeString(log, "");
    input = new NginxInput(Endpoint.of(status.url()), log, Sampling.DEFAULT);
    reader = new Reader(input);
    sampleAfter(0);
  }

  private void replaceALogInUse() throws IOException {
    log(status.lastTarget(), 200);
    sampleAfter(0);
    Files.move(log, folder.resolve("access.log.1"));
    Files.createFile(log);
  }

  private void rotateByRenaming() throws IOException {
    Files.move(log, folder.resolve("access.log.1"));
    Files.createFile(log);
    sampleAfter(0);
  }

  private InputSample sampleAfter(int clientRequests) {
    requests += clientRequests + 1;
    status.serve(
        "Active connections: 8 \nserver accepts handled requests\n 9 9 %d \nReading: 0 Writing: %d Waiting: 7 \n"
            .formatted(requests, 1 + underWay));
    return reader.next();
  }

  private void log(String path, int code) throws IOException {
    Files.writeString(
        log,
        "::1 - - [04/Jan/2027:15:00:00 +0000] \"GET %s HTTP/1.1\" %d 500 \"-\" \"curl\"\n"
            .formatted(path, code),
        APPEND);
  }
}
