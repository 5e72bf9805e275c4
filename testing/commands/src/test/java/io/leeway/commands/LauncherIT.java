package io.leeway.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, laid out as in a release, against a server that repeats what it is sent. */
@Timeout(60)
class LauncherIT {
  private static final String NO_SUCH_QUERY =
      "{\"error\":{\"code\":\"not_found\",\"message\":\"no such query\"}}";
  private static final Path ROOT = Path.of("../..").toAbsolutePath();

  private final List<String> received = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private final Path launcher;

  LauncherIT(@TempDir Path release) throws IOException {
    launcher = Files.createDirectory(release.resolve("bin")).resolve("leeway");
    Files.copy(ROOT.resolve("leeway"), launcher);
    Path lib = Files.createDirectory(release.resolve("lib"));
    Files.createSymbolicLink(lib.resolve("cli.jar"), ROOT.resolve("cli/target/leeway-cli.jar"));
    try (Stream<Path> jars = Files.list(ROOT.resolve("cli/target/lib"))) {
      for (Path jar : jars.toList()) {
        Files.createSymbolicLink(lib.resolve(jar.getFileName()), jar);
      }
    }
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean isRead = exchange.getRequestMethod().equals("GET");
          byte[] reply = (isRead ? NO_SUCH_QUERY : echo(exchange)).getBytes(UTF_8);
          exchange.getResponseHeaders().add("Leeway-Now-Us", "1");
          exchange.sendResponseHeaders(isRead ? 404 : 200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "POSIX", "C.UTF-8"})
  void argumentsAndOutputAreUtf8InAnyLocale(String locale) throws Exception {
    assertThat(addQueryOf("M\\303\\274ller", locale)).contains("Müller");
    assertThat(received).isNotEmpty().allMatch(body -> body.contains("Müller"));
  }

  @Test
  void anArgumentInAnotherEncodingIsRefused() throws Exception {
    assertThat(addQueryOf("M\\374ller", "")).contains("not UTF-8");
    assertThat(received).isEmpty();
  }

  private String echo(HttpExchange put) throws IOException {
    String body = new String(put.getRequestBody().readAllBytes(), UTF_8);
    received.add(body);
    return "{\"id\":\"q\",\"revision\":1," + body.substring(1);
  }

  /** The shell makes the customer's bytes, since this JVM's own locale may be unable to. */
  private String addQueryOf(String octalCustomer, String locale) throws Exception {
    String command =
        "bash \"$0\" query add q $'sum(m{c=\"%s\"}) within 1' --json --timeout 50s -s 127.0.0.1:%d"
            .formatted(octalCustomer, server.getAddress().getPort());
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", command, launcher.toString());
    List.of("LC_ALL", "LC_CTYPE", "LANG").forEach(name -> builder.environment().put(name, locale));
    Process process = builder.redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
