package io.leeway.protocol.time;

/** The waits by which a relay judges the runs of agents. */
public final class RunTimes {
  /**
   * An agent that has no relay greets each at least this often, so a new relay has then heard it.
   */
  public static final long GREETING_US = ClockTimes.LONGEST_HELLO_RETRY_US * 3 / 2;

  /** The status warns of a wrong join token for this long. */
  public static final long WRONG_TOKEN_SHOWN_US = 60_000_000;

  private RunTimes() {}

  /** Returns how long a run must have been silent before another may take its place. */
  public static long successionUs(Timetable timetable) {
    return 2 * timetable.leaseUs();
  }

  /**
   * Returns how long a relay remembers a run that needs nothing more, so that late news of it is
   * known as such.
   */
  public static long keptUs(Timetable timetable) {
    return 3 * timetable.leaseUs();
  }

  /**
   * Returns how long a relay that takes over doubts an id that had twins. A twin greets every relay
   * at its second unanswered beat, one hello may be lost, and the two alternate a beat later.
   */
  public static long inheritedDoubtUs(Timetable timetable) {
    return 4 * timetable.leaseUs();
  }
}
