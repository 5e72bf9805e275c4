package io.leeway.cli.client;

import io.leeway.cli.Exit;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Save the queries, metrics, sources and settings to FILE, and the steps of windows to FILE.steps, while all runs on.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Replaced only once the new backup is whole.")
  Path file;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws IOException {
    LeewayClient client = options.patientClient();
    WholeFiles.writeDurably(
        file,
        draft -> {
          client.backup(draft);
          BackupFiles.requireNoLessWhole(file, draft);
          BackupFiles.setAsideIfOfAnother(file, draft)
              .ifPresent(
                  aside ->
                      options.remark(
                          "warning: %s was the backup of another cluster, and is now %s"
                              .formatted(file, aside)));
        });
    Path steps = BackupFiles.stepsOf(file);
    if (saveSteps(client, steps)) {
      options.print(
          Map.of("file", file.toString(), "steps", steps.toString()),
          () -> "Saved the catalog to %s, and the steps of windows to %s.".formatted(file, steps));
    } else {
      options.print(Map.of("file", file.toString()), () -> "Saved the catalog to " + file + ".");
    }
    return Exit.OK.code();
  }

  /**
   * Returns whether there are any. An earlier file stays unless a whole one with steps replaces it.
   */
  private boolean saveSteps(LeewayClient client, Path steps) throws IOException {
    try {
      WholeFiles.writeDurably(
          steps,
          draft -> {
            if (!client.backUpSteps(draft)) {
              throw new NoSteps();
            }
            BackupFiles.setAsideIfFuller(steps, draft)
                .ifPresent(
                    aside ->
                        options.remark(
                            "warning: windows have lost steps since %s was saved, so it is now %s. Give them back with 'leeway restore --steps-only'"
                                .formatted(steps, aside)));
          });
      return true;
    } catch (NoSteps none) {
      return false;
    } catch (LeewayException e) {
      if (e.kind() == LeewayException.Kind.NOT_FOUND) {
        options.remark("warning: the coordinators are of a release that cannot back up steps");
        return false;
      }
      options.remark(
          "The catalog is saved to %s, but the steps of windows are not.".formatted(file));
      throw e;
    }
  }

  private static final class NoSteps extends IOException {
    private static final long serialVersionUID = 1;
  }
}
