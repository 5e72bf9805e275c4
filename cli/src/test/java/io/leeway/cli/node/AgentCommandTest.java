package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.leeway.cli.Exit;
import io.leeway.daemon.input.HttpServers;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AgentCommandTest {
  @Test
  void aCheckNamesAPageThatDoesNotAnswer(@TempDir Path folder) throws IOException {
    HttpServer noPages = HttpServers.create(new InetSocketAddress("127.0.0.1", 0));
    noPages.start();
    try (DatagramSocket silentRelay = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0))) {
      String url = "http://127.0.0.1:" + noPages.getAddress().getPort() + "/metrics";
      String config =
          "id='s'\nrelays=['127.0.0.1:%d']\n[[prometheus]]\nurl='%s'"
              .formatted(silentRelay.getLocalPort(), url);
      Path file = Files.writeString(folder.resolve("agent.toml"), config);
      StringWriter out = new StringWriter();

      int status =
          new CommandLine(new AgentCommand())
              .setOut(new PrintWriter(out))
              .execute("--check", "--config", file.toString());

      assertThat(out.toString()).contains(url + " does not answer", "status 404", "metrics = ");
      assertThat(status).isEqualTo(Exit.UNAVAILABLE.code());
    } finally {
      noPages.stop(0);
    }
  }
}
