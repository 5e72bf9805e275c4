package io.leeway.commands;

import io.leeway.bench.fleet.Secrets;
import io.leeway.cli.LoopbackRule;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a role of a run finds its keys. */
@Command
final class KeysOption {
  @Option(
      names = "--keys",
      paramLabel = "DIR",
      description =
          "The whole folder of 'leeway init', with every zone of the workload. Default: no"
              + " security.")
  @Nullable Path folder;

  @Mixin LoopbackRule loopback;

  Secrets secrets(List<InetSocketAddress> listening) {
    if (folder == null) {
      loopback.check(listening, "--keys");
      return Secrets.NONE;
    }
    return Secrets.in(folder);
  }
}
