package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = "Move a coordinator's zones to the others, so that it can be stopped.",
    footer = {
      "%nExamples:",
      "  leeway drain c2 && systemctl restart leeway-coordinator && leeway drain c2 --undo",
      "  leeway drain c2 --forget"
    })
public final class DrainCommand implements Callable<Integer> {
  private static final long POLL_MS = 250;

  @Parameters(paramLabel = "ID", description = "The coordinator, as 'leeway status' names it.")
  String id;

  @Option(names = "--undo", description = "Let it own zones again.")
  boolean undo;

  @Option(
      names = "--forget",
      description = "Remove a coordinator, or a relay named as ZONE/ID, that is gone for good.")
  boolean forget;

  // This ends the wait of pending writes; there is no figure for that gain. It is off by default
  // because a coordinator that is only cut off would answer without writes that are acknowledged.
  // Turn it on once the process has surely stopped. See journal/pending-writes.md.
  @Option(
      names = "--force",
      description =
          "With --forget, promise that the coordinator has stopped, so that no write stays pending for it.")
  boolean force;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to wait for its zones to move. Default: ${DEFAULT-VALUE}.")
  Duration wait;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws InterruptedException {
    if (undo && forget) {
      throw new CommandFailure(Exit.BAD_INPUT, "give --undo or --forget, and not both");
    } else if (force && (!forget || id.contains("/"))) {
      throw new CommandFailure(Exit.BAD_INPUT, "--force is only for --forget of a coordinator");
    }
    LeewayClient client = options.client();
    if (undo) {
      client.undrain(id);
      report("active", id + " may own zones again.");
    } else if (forget) {
      forget(client);
      report("forgotten", "Forgot " + id + ".");
    } else {
      client.drain(id);
      awaitDrained(client);
      report("drained", id + " owns no zones, and can be stopped.");
    }
    return Exit.OK.code();
  }

  private void forget(LeewayClient client) {
    int slash = id.lastIndexOf('/');
    if (force) {
      client.forgetStoppedCoordinator(id);
    } else if (slash < 0) {
      client.forgetCoordinator(id);
    } else {
      client.forgetRelay(id.substring(0, slash), id.substring(slash + 1));
    }
  }

  private void awaitDrained(LeewayClient client) throws InterruptedException {
    long startNs = System.nanoTime();
    while (client.status().coordinators().stream()
        .anyMatch(c -> c.id().equals(id) && c.zones() > 0)) {
      if (System.nanoTime() - startNs >= wait.toNanos()) {
        throw new CommandFailure(
            Exit.FAILED,
            id
                + " is draining but still owns zones. See in 'leeway status' that another coordinator is active.");
      }
      Thread.sleep(POLL_MS);
    }
  }

  private void report(String state, String text) {
    options.print(Map.of("id", id, "state", state), () -> text);
  }
}
