package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.bench.local.Ports;
import io.leeway.cli.Leeway;
import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The queries on the README's first screen have series in the cluster that it tells of. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpIT {
  private static final int COORDINATORS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final int port = new Ports().blocks(1, COORDINATORS).get(0).getPort();
  private final Process up =
      new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-cp",
              System.getProperty("java.class.path"),
              Leeway.class.getName(),
              "up",
              "--sources=60",
              "--port=" + port)
          .redirectErrorStream(true)
          .start();

  UpIT() throws IOException {}

  @AfterEach
  void stop() throws InterruptedException {
    up.destroy();
    up.waitFor();
  }

  @Test
  void theReadmesQueriesHaveValues() throws IOException, InterruptedException {
    List<String> queries =
        Files.readString(Path.of("../../README.md")).split("```\n", -1)[1].lines().toList();
    assertThat(queries).hasSize(3);
    List<String> printed = new ArrayList<>();
    boolean isUp =
        up.inputReader().lines().peek(printed::add).anyMatch(line -> line.contains("watch"));
    assertThat(isUp).as("it starts, and printed:%n%s", String.join("\n", printed)).isTrue();

    try (LeewayClient client =
        LeewayClient.builder(List.of(URI.create("http://127.0.0.1:" + port)))
            .timeout(PATIENCE)
            .build()) {
      for (String query : queries) {
        String id = "readme-" + queries.indexOf(query);
        client.putQuery(id, query);
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        Answer answer = client.answer(id);
        while (!hasValue(answer) && System.nanoTime() < deadlineNs) {
          Thread.sleep(500);
          answer = client.answer(id);
        }
        assertThat(answer).as(query).matches(UpIT::hasValue);
      }
    }
  }

  /** One of the servers is dead, so a value may be only of those that reported. */
  private static boolean hasValue(Answer answer) {
    return answer.usable().isPresent()
        || answer.reported() != null
        || !answer.ranking().isEmpty()
        || answer.groups().stream().anyMatch(group -> group.usable().isPresent());
  }
}
