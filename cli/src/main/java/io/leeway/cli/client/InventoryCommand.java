package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "inventory",
    description = "Say which sources are expected, so that one that never enrols is missing.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = InventoryCommand.Load.class)
public final class InventoryCommand {
  @Command(
      name = "load",
      description = "Replace the inventory, from Prometheus's file or HTTP service discovery.",
      footer = {
        "%nAn inventory never relabels a source that has enrolled, and removes one only with --retire.",
        "%nExamples:",
        "  leeway inventory load '/etc/prometheus/targets/*.yml' --every 1m",
        "  leeway inventory load https://cmdb.example.com/targets --every 1m"
      })
  static final class Load implements Callable<Integer> {
    @Parameters(
        paramLabel = "FILE|URL",
        arity = "1..*",
        description =
            "JSON or YAML files, patterns of them, or URLs. Together they are the inventory. Quote a pattern, so that each load matches it anew.")
    List<String> places;

    @Option(
        names = "--id-label",
        paramLabel = "LABEL",
        description = "The label that holds a source's id. Default: the target, without its port.")
    @Nullable String idLabel;

    // This lets a large change through; there is no figure for that gain. It is off by default
    // because a file that is cut off looks the same, and would drop expected servers from answers.
    // Turn it on for one load, once you have checked the file. See
    // journal/bugs/bug-213-yaml-inventory.md.
    @Option(
        names = "--force",
        description =
            "Load it even if it removes many sources, or adds many that are not enrolled.")
    boolean force;

    // This ends the widening that an autoscaler's crashed servers cause, with no operator. It is
    // off by default because a list that is kept by hand proves nothing of a silent server. Turn it
    // on for an inventory that follows the autoscaler. See journal/edges-fail-aloud.md.
    @Option(
        names = "--retire",
        description = "Retire each source that was listed and no longer is, once it is silent.")
    boolean retire;

    @Option(
        names = "--every",
        paramLabel = "DURATION",
        description = "Keep running, and load it again this often.")
    @Nullable Duration every;

    @Mixin ClientOptions options;

    private final DiscoveryFiles files = new DiscoveryFiles();

    @Override
    public Integer call() throws InterruptedException {
      if (every == null) {
        print(load(options.patientClient()));
      } else if (force || every.isZero()) {
        throw new CommandFailure(
            Exit.BAD_INPUT, "--every needs a time above zero, and cannot go with --force");
      } else {
        keepLoading(options.patientClient(), every);
      }
      return Exit.OK.code();
    }

    /** Prints each failure, and each result that differs from the last. */
    private void keepLoading(LeewayClient client, Duration interval) throws InterruptedException {
      Inventory.Loaded last = null;
      while (!Thread.interrupted()) {
        try {
          Inventory.Loaded loaded = load(client);
          if (!loaded.equals(last)) {
            print(loaded);
          }
          last = loaded;
        } catch (CommandFailure | LeewayException e) {
          options.remark(String.valueOf(e.getMessage()));
          last = null;
        }
        Thread.sleep(interval.toMillis());
      }
    }

    private Inventory.Loaded load(LeewayClient client) throws InterruptedException {
      return client
          .fleet()
          .loadInventory(
              new Inventory(files.read(places), idLabel, retire),
              force ? Inventory.LargeChange.FORCE : Inventory.LargeChange.REFUSE);
    }

    private void print(Inventory.Loaded loaded) {
      options.print(
          loaded,
          () ->
              "Expecting %d sources (%d added, %d removed). Not enrolled: %d. Enrolled and not listed: %d."
                      .formatted(
                          loaded.sources(),
                          loaded.added(),
                          loaded.removed(),
                          loaded.notEnrolled(),
                          loaded.unlisted())
                  + (retire ? " Retired: " + loaded.retired() + "." : ""));
      loaded.warnings().forEach(warning -> options.remark("warning: " + warning));
    }
  }

  @Command(description = "List the ids of the sources that are expected.")
  void list(@Mixin ClientOptions options) {
    List<String> ids = options.client().fleet().listInventory();
    options.print(Map.of("sources", ids), () -> String.join("\n", ids));
  }

  @Command(description = "Expect nobody. The sources that are enrolled stay.")
  void clear(@Mixin ClientOptions options) {
    Inventory.Loaded cleared = options.patientClient().fleet().clearInventory();
    options.print(
        cleared, () -> "Removed %d sources from the inventory.".formatted(cleared.removed()));
  }
}
