package io.leeway.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class LogsTest {
  @Test
  void aLineHasItsTimeAndCauseAndZooKeepersWarningsAreLeftOut() {
    LoggerContext logs = new LoggerContext();
    new Logs().configure(logs);
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(written, true, UTF_8));
    try {
      logs.getLogger("org.apache.zookeeper.ClientCnxn").warn("reconnecting");
      logs.getLogger("io.leeway.daemon.Daemon").warn("{} failed", "x", new IOException("full"));
    } finally {
      System.setErr(usual);
    }

    assertThat(written.toString(UTF_8))
        .matches(
            "(?s)\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d\\.\\d{3}Z WARN  Daemon: x failed\n"
                + "java.io.IOException: full\n\tat .*");
  }
}
