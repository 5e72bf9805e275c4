package io.leeway.cli.client;

import io.leeway.cli.TerminalText;
import io.leeway.client.Json;
import io.leeway.client.LeewayClient;
import io.leeway.client.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@link Mixin} of every command that talks to a cluster: where it is, and how to print. */
final class ClientOptions {
  /** Where {@code leeway up} puts its coordinators. */
  private static final String LOCAL_CLUSTER = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration QUESTION_TIMEOUT = Duration.ofSeconds(30);

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = {"-s", "--server"},
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:LEEWAY_SERVER:-" + LOCAL_CLUSTER + "}",
      description =
          "The coordinators' HTTP addresses, tried in turn. Default: LEEWAY_SERVER from the environment, or else the cluster of 'leeway up'.")
  List<String> servers;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description =
          "How long to keep trying a request. Default: ${DEFAULT-VALUE}, 30s for a question, or 2m for a backup, a restore, an inventory or maintenance.")
  Duration timeout;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:LEEWAY_CA}",
      description =
          "The cluster's ca.pem, if it has security. Default: LEEWAY_CA from the environment.")
  @Nullable Path authority;

  // The token itself is no option, since every user of a machine can read a command line.
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the API token. Default: the token in LEEWAY_TOKEN, if any.")
  @Nullable Path tokenFile;

  @Option(names = "--json", description = "Print JSON, spelled as in the HTTP API.")
  boolean json;

  /** These are kept by their timeouts, since a client remembers which coordinators have failed. */
  private final Map<Duration, LeewayClient> clients = new HashMap<>();

  LeewayClient client() {
    return client(timeout);
  }

  /** For a request that moves the whole catalog, or that waits for a beat. */
  LeewayClient patientClient() {
    return clientUnlessTold(BULK_TIMEOUT);
  }

  /** Allows a second more for each megabyte, since a restore writes all of them to the catalog. */
  LeewayClient clientForRestoring(long bytes) {
    return clientUnlessTold(BULK_TIMEOUT.plusSeconds(bytes >> 20));
  }

  LeewayClient clientForQuestions() {
    return clientUnlessTold(QUESTION_TIMEOUT);
  }

  private LeewayClient clientUnlessTold(Duration patience) {
    boolean given = command.commandLine().getParseResult().hasMatchedOption("--timeout");
    return client(given ? timeout : patience);
  }

  private LeewayClient client(Duration patience) {
    return clients.computeIfAbsent(patience, this::newClient);
  }

  private LeewayClient newClient(Duration patience) {
    String scheme = authority == null ? "http://" : "https://";
    List<URI> addresses =
        servers.stream()
            .map(String::strip)
            .map(server -> URI.create(server.contains("://") ? server : scheme + server))
            .toList();
    LeewayClient.Builder client = LeewayClient.builder(addresses).timeout(patience);
    try {
      if (authority != null) {
        client.authority(authority);
      }
      return client.token(token()).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String token() throws IOException {
    return tokenFile == null
        ? System.getenv().getOrDefault("LEEWAY_TOKEN", "")
        : Files.readString(tokenFile);
  }

  /** Prints a result: the value itself for a program, or the text for a person. */
  void print(Object value, Supplier<String> text) {
    command
        .commandLine()
        .getOut()
        .println(TerminalText.escapeLines(json ? Json.write(value) : text.get()));
  }

  void warnOf(Query query) {
    query.warnings().forEach(warning -> remark("warning: " + query.id() + ": " + warning));
  }

  /** Tells the user something that is not part of the result. */
  void remark(String message) {
    PrintWriter err = command.commandLine().getErr();
    err.println("leeway: " + TerminalText.escapeLines(message));
    err.flush();
  }
}
