package io.leeway.cli;

import io.leeway.client.Json;
import io.leeway.client.LeewayClient;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@link Mixin} of every command that talks to a cluster: where it is, and how to print. */
final class ClientOptions {
  /** Where {@code leeway up} puts its coordinators. */
  private static final String LOCAL_CLUSTER = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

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
      description = "How long to keep trying a request. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--json", description = "Print JSON, spelled as in the HTTP API.")
  boolean json;

  LeewayClient client() {
    List<URI> addresses =
        servers.stream()
            .map(String::strip)
            .map(server -> URI.create(server.contains("://") ? server : "http://" + server))
            .toList();
    return LeewayClient.builder(addresses).timeout(timeout).build();
  }

  /** Prints a result: the value itself for a program, or the text for a person. */
  void print(Object value, Supplier<String> text) {
    command.commandLine().getOut().println(json ? Json.write(value) : text.get());
  }

  /** Tells the user something that is not part of the result. */
  void remark(String message) {
    PrintWriter err = command.commandLine().getErr();
    err.println("leeway: " + message);
    err.flush();
  }
}
