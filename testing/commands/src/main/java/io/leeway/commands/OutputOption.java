package io.leeway.commands;

import io.leeway.bench.Outcome;
import io.leeway.bench.OutcomeText;
import io.leeway.cli.Exit;
import io.leeway.workload.files.Json;
import java.io.IOException;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How to show the result of a run. */
@Command
final class OutputOption {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object instead of a table.")
  boolean json;

  <T> void print(T result, Function<T, String> asText) throws IOException {
    spec.commandLine().getOut().println(json ? Json.text(result) : asText.apply(result));
  }

  /** Returns the exit code. */
  int print(Outcome outcome) throws IOException {
    print(outcome, OutcomeText::of);
    return (outcome.failures().isEmpty() ? Exit.OK : Exit.FAILED).code();
  }
}
