package io.leeway.catalog.state;

import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What an operator can set for the whole cluster.
 *
 * @param retireAfterUs how long a source may be silent before it is retired, or 0 for ever
 * @param estimateBudget how many messages a minute estimates may cost, on average for each source;
 *     0 for no estimates
 * @param passingLabels the labels whose groups go with their servers, as those of pods do, so that
 *     a tolerance need not hold in each of those groups
 * @param controllerTokens the names of the API tokens whose queries are shed last, as alerts are
 */
public record Settings(
    Timetable timetable,
    long retireAfterUs,
    double estimateBudget,
    List<String> passingLabels,
    List<String> controllerTokens) {
  public static final List<String> DEFAULT_PASSING_LABELS =
      List.of("exported_instance", "instance", "pod");
  public static final double DEFAULT_ESTIMATE_BUDGET = 3.3;

  // Automatic retirement is off by default. With it, dead servers stop widening their queries with
  // no operator's help, a gain that was not measured. But a live server that is cut off for as long
  // is retired too, and answers are then bounded without it. Turn it on where servers vanish
  // unannounced, with a time longer than any outage. See journal/planned-absence.md.
  public static final Settings DEFAULT = new Settings(Timetable.DEFAULT, 0);

  /** More would cost about as much as streaming. */
  private static final double MAX_ESTIMATE_BUDGET = 120;

  private static final int MOST_PASSING_LABELS = 32;
  private static final int MOST_CONTROLLER_TOKENS = 100;

  public Settings {
    if (passingLabels.size() > MOST_PASSING_LABELS) {
      throw new IllegalArgumentException(
          "there may be at most " + MOST_PASSING_LABELS + " passing labels");
    }
    passingLabels.forEach(name -> Names.checkIdentifier("passing label", name));
    passingLabels = passingLabels.stream().distinct().sorted().toList();
    if (controllerTokens.size() > MOST_CONTROLLER_TOKENS) {
      throw new IllegalArgumentException(
          "there may be at most " + MOST_CONTROLLER_TOKENS + " controller tokens");
    }
    controllerTokens.forEach(name -> Names.checkText("controller token's name", name));
    controllerTokens = controllerTokens.stream().distinct().sorted().toList();
    if (retireAfterUs != 0 && retireAfterUs < 2 * timetable.leaseUs()) {
      throw new IllegalArgumentException(
          "sources can be retired after no less than two leases; give 0 for never");
    }
    if (!(estimateBudget >= 0 && estimateBudget <= MAX_ESTIMATE_BUDGET)) {
      throw new IllegalArgumentException(
          "the budget for estimates must be from 0 to 120 messages a minute for each source");
    }
  }

  public Settings(Timetable timetable, long retireAfterUs, double estimateBudget) {
    this(timetable, retireAfterUs, estimateBudget, DEFAULT_PASSING_LABELS, List.of());
  }

  public Settings(Timetable timetable, long retireAfterUs) {
    this(timetable, retireAfterUs, DEFAULT_ESTIMATE_BUDGET);
  }

  /**
   * Returns whether a query is among the last to be shed: an alert, the steps of a window, or a
   * controller's.
   */
  public boolean isCritical(Query query, String owner) {
    return !owner.equals(StandingQuery.QUESTION_OWNER)
        && (query.alert() != null
            || query.manner().isOfSteps()
            || controllerTokens.contains(owner));
  }

  /** Returns the same numbers, with the lists that {@link #writeLists} wrote. */
  Settings withLists(WireReader in) {
    return new Settings(timetable, retireAfterUs, estimateBudget, in.texts(), in.texts());
  }

  void writeLists(WireWriter out) {
    out.texts(passingLabels).texts(controllerTokens);
  }

  /** Writes all but the lists, which older catalogs lack. */
  void writeNumbers(WireWriter out) {
    out.unsigned(timetable.leaseUs()).unsigned(retireAfterUs).float64(estimateBudget);
  }

  static Settings readNumbers(WireReader in) {
    return new Settings(new Timetable(in.unsigned()), in.unsigned(), in.float64());
  }
}
