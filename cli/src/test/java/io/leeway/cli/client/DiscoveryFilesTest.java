package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.leeway.cli.CommandFailure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(20)
class DiscoveryFilesTest {
  @TempDir Path dir;

  @Test
  void aLabelIsTheTextThatWasWritten() throws Exception {
    assertThat(
            readYaml(
                """
            - targets: [010]
              labels: {rack: 010, kernel: 6.10, canary: yes, slot: 0x1F, build: 1e3, none: ~}
            """))
        .isEqualTo(
            "[{'targets':['010'],'labels':{'rack':'010','kernel':'6.10','canary':'yes','slot':'0x1F','build':'1e3','none':''}}]");
  }

  @Test
  void aliasesAndMergesAreResolved() throws Exception {
    assertThat(
            readYaml(
                """
            - targets: [s1]
              labels: &common {site: &here a, rack: r1}
            - targets: [s2]
              labels: {rack: r2, <<: *common, home: *here}
            - targets: [s3]
              labels:
            """))
        .contains("{'rack':'r2','home':'a','site':'a'}", "{'targets':['s3'],'labels':null}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "- &a {<<: *a}",
        "&a [*a]",
        "- labels: {site: a, site: b}",
        "- labels: *nowhere",
        "- labels: {site: !!binary aGk=}"
      })
  void yamlThatHasNoOneMeaningIsRefused(String text) {
    assertThatThrownBy(() -> readYaml(text))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("at line 1");
  }

  @Test
  void aReplyThatStallsAfterItsHeadersFailsInTime() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().write('[');
          exchange.getResponseBody().flush();
        });
    server.start();
    try {
      List<String> url = List.of("http://127.0.0.1:" + server.getAddress().getPort() + "/");

      assertThatThrownBy(() -> new DiscoveryFiles(Duration.ofSeconds(1)).read(url))
          .hasMessageContaining("no whole reply");
    } finally {
      server.stop(0);
    }
  }

  private String readYaml(String text) throws Exception {
    Path file = Files.writeString(dir.resolve("targets.yml"), text);
    return new DiscoveryFiles().read(List.of(file.toString())).replace('"', '\'');
  }
}
