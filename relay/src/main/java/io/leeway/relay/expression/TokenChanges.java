package io.leeway.relay.expression;

import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.relay.evidence.Charges;
import io.leeway.relay.evidence.Columns;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The expressions that an agent may still charge to their former tokens. Each change is ordered
 * several times. All those orders may be lost, or have been another relay's to send, so where
 * tokens compete the agent is also reminded of every charge, ever more rarely. None of that is sent
 * to an agent whose report has the right checksum of its charges.
 */
final class TokenChanges {
  private static final int TIMES_ORDERED = 4;
  private static final int REPORTS_BEFORE_A_REMINDER = 5;
  private static final int REMINDED_PER_REPORT = 16;

  /** Compares a layout's charges with earlier ones, once for all of a zone's agents. */
  static final class Comparisons {
    private final Columns columns;
    private final IdentityHashMap<Charges, List<Long>> differences = new IdentityHashMap<>();

    Comparisons(Columns columns) {
      this.columns = columns;
      differences.put(columns.charges(), List.of());
    }

    private List<Long> differencesFrom(Charges earlier) {
      return differences.computeIfAbsent(earlier, columns.charges()::differencesFrom);
    }
  }

  private static final Charges UNKNOWN = new Charges();

  private final Set<Long> pending = new LinkedHashSet<>(0);
  private Charges known = UNKNOWN;
  private int knownPosition;
  private int ordersLeft;
  private boolean hasEverChanged;

  /** The reports since the last change. Each reminder waits as long again. */
  private long quietReports;

  private long reportsUntilReminder = REPORTS_BEFORE_A_REMINDER;
  private int reminded;

  /**
   * Returns the expressions to order again in reply to a report of the source at a position.
   *
   * @param reported the report's {@linkplain Report#charges checksum}
   */
  List<Long> takeDue(Comparisons present, int source, int reported) {
    if (known != present.columns.charges() || knownPosition != source) {
      noteChanges(present, source);
    }
    boolean isReminded = false;
    if (hasEverChanged || known.hasSeveralTokens()) {
      quietReports++;
      isReminded = --reportsUntilReminder <= 0;
    }
    if (ordersLeft == 0 && !isReminded) {
      return List.of();
    }
    List<EncodedExpression> all = present.columns.orderedOf(source);
    boolean areRight = reported != 0 && reported == checksumOf(all, source);
    List<Long> due = new ArrayList<>(areRight ? List.of() : pending);
    if (ordersLeft > 0 && (--ordersLeft == 0 || areRight)) {
      ordersLeft = 0;
      pending.clear();
    }
    if (isReminded) {
      remind(areRight ? List.of() : all, due);
    }
    return due;
  }

  private int checksumOf(List<EncodedExpression> all, int source) {
    int checksum = 0;
    for (EncodedExpression one : all) {
      checksum = Report.chargesWith(checksum, one.id(), known.tokenOf(source, one.id()));
    }
    return checksum;
  }

  private void noteChanges(Comparisons present, int source) {
    Charges charges = present.columns.charges();
    for (long id : present.differencesFrom(known)) {
      int former = known.tokenOf(knownPosition, id);
      int token = charges.tokenOf(source, id);
      // Reports name what their agents take for questions, so that needs no tracking.
      if (token != former
          && token != TOKEN_OF_QUESTIONS
          && former != TOKEN_OF_QUESTIONS
          && present.columns.isOrderedOf(source, id)) {
        pending.add(id);
        ordersLeft = TIMES_ORDERED;
        hasEverChanged = true;
        quietReports = 0;
        reportsUntilReminder = Math.min(reportsUntilReminder, REPORTS_BEFORE_A_REMINDER);
      }
    }
    if (ordersLeft > 0) {
      pending.removeIf(id -> !charges.has(id));
    }
    known = charges;
    knownPosition = source;
  }

  private void remind(List<EncodedExpression> all, List<Long> due) {
    all.stream().skip(reminded).limit(REMINDED_PER_REPORT).forEach(one -> due.add(one.id()));
    reminded += REMINDED_PER_REPORT;
    if (reminded >= all.size()) {
      reminded = 0;
      reportsUntilReminder = Math.max(quietReports, REPORTS_BEFORE_A_REMINDER);
    }
  }
}
