package io.leeway.workload;

import io.leeway.workload.record.AgentRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one server's changes on its agent, and notes when each really happened. Those notes
 * are all that the judge knows of who was a member. One thread at a time may call.
 */
public final class Life {
  /** An agent waits for its goodbye to be confirmed for as long as the daemon does. */
  private static final long GOODBYE_PATIENCE_US = 30_000_000;

  /** The agent of the system under test. */
  public interface Agent {
    /** Starts the agent of a server that has no key yet. */
    void join();

    void relabel(Server relabelled);

    /** Asks to be retired. It is called at every step until the agent is stopped. */
    void sayGoodbye();

    /** Stops the agent for good, without a word. */
    void stop();

    /** Returns whether the agent says that its present run counts. */
    boolean isReady();

    /** Returns whether the agent says that its goodbye has been confirmed. */
    boolean isRetired();
  }

  private static final class Notes {
    long startedUs;
    @Nullable Long heardUs;
    @Nullable Long readyUs;
    @Nullable Long goodbyeUs;
    @Nullable Long retiredUs;
    @Nullable Long stoppedUs;
  }

  private final List<Server> runs;
  private final Deque<Change> toCome;
  private final Agent agent;
  private final LongSupplier clockUs;
  private final List<Notes> notes = new ArrayList<>();
  private @Nullable Notes running;

  /** The caller starts the agent of an original server, after this call. */
  public Life(Fleet fleet, int source, Agent agent, LongSupplier clockUs) {
    this.runs = fleet.runsOf(source);
    this.toCome = new ArrayDeque<>(fleet.changesOf(source));
    this.agent = agent;
    this.clockUs = clockUs;
    if (fleet.isOriginal(source)) {
      beginRun();
    }
  }

  /** Does what is due. It must be called at every step. */
  public void onStep(int step) {
    if (running != null && running.readyUs == null && agent.isReady()) {
      running.readyUs = clockUs.getAsLong();
    }
    if (!toCome.isEmpty() && toCome.element().step() == step) {
      make(toCome.remove());
    }
    if (running != null && running.goodbyeUs != null) {
      goOnLeaving(running, running.goodbyeUs);
    }
  }

  /** Notes that the relay in charge has answered the agent. */
  public void onHeard() {
    if (running != null && running.heardUs == null) {
      running.heardUs = clockUs.getAsLong();
    }
  }

  public List<AgentRow> rows() {
    List<AgentRow> rows = new ArrayList<>();
    for (Notes run : notes) {
      rows.add(
          new AgentRow(
              runs.get(0).id(),
              rows.size(),
              run.startedUs,
              run.heardUs,
              run.readyUs,
              run.goodbyeUs,
              run.retiredUs,
              run.stoppedUs));
    }
    return rows;
  }

  private void make(Change change) {
    switch (change.kind()) {
      case JOIN -> {
        beginRun();
        agent.join();
      }
      case RELABEL -> {
        Notes old = Objects.requireNonNull(running);
        beginRun();
        agent.relabel(runs.get(notes.size() - 1));
        old.stoppedUs = clockUs.getAsLong();
      }
      case LEAVE -> Objects.requireNonNull(running).goodbyeUs = clockUs.getAsLong();
      case CRASH -> stop(Objects.requireNonNull(running));
      case RETIRE -> {
        // An operator does this, through the API.
      }
    }
  }

  private void beginRun() {
    running = new Notes();
    running.startedUs = clockUs.getAsLong();
    notes.add(running);
  }

  private void goOnLeaving(Notes run, long sinceUs) {
    agent.sayGoodbye();
    if (agent.isRetired()) {
      run.retiredUs = clockUs.getAsLong();
    }
    if (run.retiredUs != null || clockUs.getAsLong() - sinceUs > GOODBYE_PATIENCE_US) {
      stop(run);
    }
  }

  private void stop(Notes run) {
    agent.stop();
    run.stoppedUs = clockUs.getAsLong();
    running = null;
  }
}
