package io.leeway.cli;

import io.leeway.cli.node.AgentCommand;
import java.io.PrintWriter;
import java.nio.file.Path;

/** Runs an agent without the parser of the command line, which it would keep in memory for good. */
public final class AgentMain {
  private AgentMain() {}

  /** Takes the config's path, which the launcher has found. */
  public static void main(String[] args) {
    try {
      System.exit(AgentCommand.runningFrom(Path.of(args[0])).call());
    } catch (Exception thrown) {
      System.exit(Failures.explain(thrown, new PrintWriter(System.err)));
    }
  }
}
