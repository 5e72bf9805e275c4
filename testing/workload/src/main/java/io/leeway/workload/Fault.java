package io.leeway.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * Something that goes wrong for a while. Its index in the workload's list is its line in a record.
 *
 * @param sources whom it strikes, unless it strikes a process
 * @param ms how far the clocks are off, for {@link Kind#SKEW_SOURCES}
 * @param percent how many messages are lost, for {@link Kind#LOSS}
 * @param wipe whether a killed process comes back with an empty disk, or a restarted source as a
 *     new machine
 * @param background whether it is part of an ordinary day, and so gets no figures of its own
 */
public record Fault(
    int step,
    int forSteps,
    Kind kind,
    Selector sources,
    double ms,
    double percent,
    boolean wipe,
    boolean background) {

  /** The faults of relays and of the catalog are Leeway's additions to the format. */
  public enum Kind {
    SURGE,
    CUT_SOURCES,
    CUT_REGION,
    RESTART_SOURCES,
    SKEW_SOURCES,
    LOSS,
    KILL_COORDINATOR,
    PAUSE_COORDINATOR,
    KILL_RELAY,
    PAUSE_RELAY,
    KILL_CATALOG;

    /** Whether nothing can be heard from the sources while it lasts. */
    public boolean silences() {
      return this == CUT_SOURCES || this == CUT_REGION || this == RESTART_SOURCES;
    }

    /** Whether it strikes one of the cluster's processes, which is chosen during the run. */
    public boolean strikesProcess() {
      return switch (this) {
        case SURGE, CUT_SOURCES, CUT_REGION, RESTART_SOURCES, SKEW_SOURCES, LOSS -> false;
        case KILL_COORDINATOR, PAUSE_COORDINATOR, KILL_RELAY, PAUSE_RELAY, KILL_CATALOG -> true;
      };
    }

    /** Whether the fleet carries it out by itself, exactly on schedule. */
    public boolean strikesSources() {
      return this != CUT_REGION && !strikesProcess();
    }

    @JsonValue
    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static Fault ofSources(int step, int forSteps, Kind kind, Selector sources) {
    return new Fault(step, forSteps, kind, sources, 0, 0, false, false);
  }

  public static Fault ofProcess(int step, int forSteps, Kind kind, boolean wipe) {
    return new Fault(step, forSteps, kind, Selector.EVERYONE, 0, 0, wipe, false);
  }

  public static Fault skew(int step, int forSteps, Selector sources, double ms) {
    return new Fault(step, forSteps, Kind.SKEW_SOURCES, sources, ms, 0, false, false);
  }

  public static Fault loss(int step, int forSteps, Selector sources, double percent) {
    return new Fault(step, forSteps, Kind.LOSS, sources, 0, percent, false, false);
  }

  /** The regions that a {@link Kind#CUT_REGION} names. */
  public List<String> regions() {
    return sources.where().getOrDefault(Server.REGION, List.of());
  }

  /** The first step after the fault. */
  public int endStep() {
    return step + forSteps;
  }
}
