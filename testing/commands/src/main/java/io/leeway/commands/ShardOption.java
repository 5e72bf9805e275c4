package io.leeway.commands;

import io.leeway.workload.Shard;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The share of a fleet that falls to one process. */
@Command
final class ShardOption {
  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Only this share of the sources, counting from 0. I/N@REGION shares out one region."
              + " Default: ${DEFAULT-VALUE}.")
  String text = Shard.WHOLE.toString();

  Shard get() {
    return Shard.parse(text);
  }
}
