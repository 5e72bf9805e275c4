package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.leeway.cli.CommandFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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
      strings = {"- &a {<<: *a}", "&a [*a]", "- labels: {site: a, site: b}", "- labels: *nowhere"})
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

  @ParameterizedTest
  @ValueSource(strings = {"", "# none yet\n", "---\n", "[]\n---\n- targets: [second]\n"})
  void aFileWithNoGroupsAddsNone(String text) throws Exception {
    assertThat(readYaml(text)).isEqualTo("[]");
  }

  @Test
  void aBinaryValueIsDecoded() throws Exception {
    assertThat(readYaml("- labels: {site: !!binary aGk=}")).contains("'site':'hi'");
  }

  @Test
  void aPatternIsMatchedAnewAtEachRead() throws Exception {
    DiscoveryFiles files = new DiscoveryFiles();
    List<String> pattern = List.of(dir + "/site-*");
    Files.writeString(dir.resolve("other.json"), "damaged");
    Files.writeString(dir.resolve("site-a.json"), "null");
    assertThat(files.read(pattern)).isEqualTo("[]");

    Files.writeString(dir.resolve("site-b.YML"), "- targets: [s1]");

    assertThat(files.read(pattern)).isEqualTo("[{\"targets\":[\"s1\"]}]");
    assertThatThrownBy(() -> files.read(List.of(dir + "/none/*.json")))
        .hasMessageContaining("no such file");
  }

  @Test
  void aPasswordIsSentToItsOwnServerAlone() throws Exception {
    List<String> shown = new CopyOnWriteArrayList<>();
    HttpServer other = serve(shown, 200, "");
    HttpServer own = serve(shown, 302, "http://127.0.0.1:" + other.getAddress().getPort());
    try {
      String url = "http://u:s3%2Fcret@127.0.0.1:" + own.getAddress().getPort() + "/";

      assertThat(new DiscoveryFiles().read(List.of(url))).isEqualTo("[]");

      assertThat(shown).containsExactly("Basic dTpzMy9jcmV0", "null");
    } finally {
      own.stop(0);
      other.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://u:s3cret", "http://u:s3cret x", "http://u:a/s3cret", "htp://u:a@s3cret"})
  void aPasswordIsNeverPrinted(String start) throws Exception {
    HttpServer server = serve(new ArrayList<>(), 401, "");
    try {
      List<String> url = List.of(start + "@127.0.0.1:" + server.getAddress().getPort() + "/");

      assertThatThrownBy(() -> new DiscoveryFiles().read(url))
          .isInstanceOf(CommandFailure.class)
          .hasMessageContaining("127.0.0.1")
          .hasMessageNotContaining("s3cret");
    } finally {
      server.stop(0);
    }
  }

  private static HttpServer serve(List<String> shown, int status, String location)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          shown.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
          exchange.getResponseHeaders().add("Location", location);
          exchange.sendResponseHeaders(status, 2);
          exchange.getResponseBody().write(new byte[] {'[', ']'});
          exchange.close();
        });
    server.start();
    return server;
  }

  private String readYaml(String text) throws Exception {
    Path file = Files.writeString(dir.resolve("targets.yml"), text);
    return new DiscoveryFiles().read(List.of(file.toString())).replace('"', '\'');
  }
}
