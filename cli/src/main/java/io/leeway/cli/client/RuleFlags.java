package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options of apply that are for Prometheus's rule files. */
@Command
final class RuleFlags {
  static final String USUAL_TOLERANCE = "5% or 1";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "What the cluster knows these rule files by. Default: each file's absolute path.")
  @Nullable String name;

  @Option(
      names = "--within",
      paramLabel = "BOUND",
      description =
          "The bound of each rule. Default: 5%% for an alert, and 1%% for a recording rule.")
  @Nullable String bound;

  @Option(
      names = "--tolerate",
      paramLabel = "AMOUNT",
      description = "How many of a rule's members may be missing. Default: '5%% or 1'.")
  String tolerance = USUAL_TOLERANCE;

  @Option(
      names = "--renamed-from",
      paramLabel = "NAME",
      description =
          "The former absolute path or --name of these files, whose rules they take over.")
  List<String> formerNames = new ArrayList<>();

  @Option(
      names = "--not-renamed",
      description = "Take new rules for new, however much they resemble another file's.")
  boolean isNotRenamed;

  boolean areAnyGiven() {
    return !formerNames.isEmpty()
        || isNotRenamed
        || name != null
        || bound != null
        || !tolerance.equals(USUAL_TOLERANCE);
  }

  String nameOf(Path file) {
    return name == null ? file.toAbsolutePath().normalize().toString() : name;
  }

  void check() {
    try {
      Query.parse("sum(m) within %s tolerate %s".formatted(bound == null ? "1" : bound, tolerance));
    } catch (QuerySyntaxException e) {
      throw new CommandFailure(Exit.BAD_INPUT, "in --within or --tolerate: " + e.problem());
    }
    if (name != null && name.isBlank()) {
      throw new CommandFailure(Exit.BAD_INPUT, "--name may not be empty");
    }
  }
}
