package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.Exit;
import io.leeway.cli.Leeway;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

/** Mistakes are explained before any process is started. */
class BadInputTest {
  @Test
  void upNamesAPortThatIsInUse() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      int port = taken.getLocalPort();

      assertThat(complaint(Exit.FAILED, "up --sources 10 --port " + port))
          .contains("port " + port + " on 127.0.0.1 is in use");
    }
  }

  @Test
  void aWorkloadFolderExcludesTheOptionsOfTheBuiltInOne() {
    assertThat(complaint(Exit.BAD_INPUT, "bench --workload w --sources 5"))
        .contains("--sources describes the built-in workload");
  }

  @Test
  void aFolderThatIsNoWorkloadIsNamed() {
    assertThat(complaint(Exit.FAILED, "bench --workload nowhere"))
        .contains("nowhere is not a workload folder");
  }

  private static String complaint(Exit expected, String command) {
    StringWriter err = new StringWriter();
    int code =
        Leeway.commandLine()
            .setOut(new PrintWriter(new StringWriter()))
            .setErr(new PrintWriter(err))
            .execute(command.split(" "));
    assertThat(code).isEqualTo(expected.code());
    return err.toString();
  }
}
