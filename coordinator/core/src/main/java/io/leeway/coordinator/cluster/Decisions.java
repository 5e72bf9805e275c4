package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a coordinator's decisions, each once and with its reason. A command is logged by the
 * coordinator that proposed it, and only if the catalog accepted it.
 */
public final class Decisions {
  private static final Logger LOG = LoggerFactory.getLogger(Decisions.class);

  private final String self;
  private final CatalogReplica replica;
  private @Nullable String lastProblem;
  private boolean everServed;
  private boolean answersAlone;

  public Decisions(String self, CatalogReplica replica) {
    this.self = self;
    this.replica = replica;
  }

  /** Proposes a command. The action is in the past tense, such as "evicted c2". */
  public void propose(Command command, String action, String reason) {
    propose(command, action, reason, () -> {});
  }

  /** The same, and calls back when the outcome is known or the wait for it has ended. */
  public void propose(Command command, String action, String reason, Runnable done) {
    replica.submit(
        "",
        command,
        outcome -> {
          if (outcome.kind() == Outcome.Kind.DONE) {
            note(action, reason);
          }
          done.run();
        });
  }

  /** Logs a decision that needs no command. */
  public void note(String action, String reason) {
    LOG.info("{} {}: {}", self, action, reason);
  }

  /** Logs when this coordinator begins and ceases to answer without a quorum of the catalog. */
  public void noteQuorum(Health health) {
    if (health.mayAnswer() && answersAlone == health.mayWrite()) {
      answersAlone = !answersAlone;
      if (answersAlone) {
        LOG.warn(
            "{} takes no writes, and answers while all the coordinators or all the relays agree: it cannot reach a quorum of the catalog",
            self);
      } else {
        note("takes writes again", "the catalog has confirmed one");
      }
    }
  }

  /** Logs each change in why this coordinator sends clients away, which is null if it does not. */
  public void noteProblem(@Nullable String problem) {
    if (problem == null && (lastProblem != null || !everServed)) {
      note("is serving", "it is active, and its clock and catalog are sound");
      everServed = true;
    } else if (everServed && !Objects.equals(problem, lastProblem)) {
      LOG.warn("{} stands down: {}", self, problem);
    }
    lastProblem = problem;
  }
}
