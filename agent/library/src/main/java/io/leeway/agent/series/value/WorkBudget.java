package io.leeway.agent.series.value;

/**
 * Limits the work that expressions do, which all of an agent's expressions wait for. It counts
 * steps and not time, so a starved or paused host cannot make an expression overrun.
 *
 * <p>Steps accrue at a steady rate, up to a limit. Each expression in turn may spend half of those
 * that are left. Half of the limit is reserved for expressions that have had a value, so no stream
 * of new ones can starve them. Where less is left, a modest token has its {@link AssuredSteps}.
 *
 * <p>Questions have steps of their own, which accrue only while the others' are at their limit.
 *
 * <p>A report waits for an evaluation of gauges. In one of those, the new expressions also share a
 * far smaller allowance in the same way, since finding their series is what can take long.
 */
public final class WorkBudget {
  /** Ends the evaluation of an expression that has spent its share. */
  public static final class Overrun extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Overrun() {
      super(null, null, false, false);
    }
  }

  /** A step takes some tens of nanoseconds. */
  private static final long STEPS_PER_US = 5;

  private static final long MOST_STEPS = 20_000_000;

  /** The allowance is what accrues in this part of a second, and is repaid as much more slowly. */
  private static final int ALLOWANCE_PARTS = 5;

  private static final long ALLOWANCE = 1_000_000 * STEPS_PER_US / ALLOWANCE_PARTS;

  /** A new expression may take so many steps even if the allowance is spent. Most need far less. */
  private static final long FEW_STEPS = 2_000;

  /** New windows are filled with so many samples in a microsecond, and so many at once. */
  private static final long FILLING_PER_US = 3;

  private static final long MOST_FILLING = 1_000_000;

  /** While a report waits, filling leaves this much unspent. */
  private static final long FILLING_HELD_BACK = MOST_FILLING * 9 / 10;

  /** Tokens are sure of one part in so many of the steps. */
  private static final int ASSURED_PARTS = 5;

  private final AssuredSteps assured =
      new AssuredSteps(STEPS_PER_US / ASSURED_PARTS, MOST_STEPS / ASSURED_PARTS);
  private int tokenOfTurn;
  private long filling = MOST_FILLING;
  private long steps = MOST_STEPS;
  private long stepsOfQuestions = MOST_STEPS;
  private boolean isTurnOfQuestion;
  private long accruedAtUs;
  private long share;
  private long spent;
  private boolean delaysReport;
  private long allowance;
  private boolean drawsOnAllowance;
  private boolean isCutToAllowance;

  public WorkBudget(long nowUs) {
    this.accruedAtUs = nowUs;
  }

  /** Starts a round in which each expression has a turn. */
  public void beginEvaluation(boolean isOfGauges) {
    delaysReport = isOfGauges;
    allowance = ALLOWANCE;
    drawsOnAllowance = false;
  }

  /** Gives the next expression its share. */
  public void beginTurn(boolean mayUseReserve, long nowUs) {
    beginTurn(mayUseReserve, false, 0, nowUs);
  }

  public void beginTurn(boolean mayUseReserve, boolean isQuestion, int token, long nowUs) {
    assured.spend(tokenOfTurn, isTurnOfQuestion ? 0 : stepsTaken());
    assured.accrue(nowUs - accruedAtUs);
    tokenOfTurn = token;
    long accrued =
        Math.max(0, steps - (isTurnOfQuestion ? 0 : spent)) + (nowUs - accruedAtUs) * STEPS_PER_US;
    steps = Math.min(MOST_STEPS, accrued);
    stepsOfQuestions =
        Math.min(
            MOST_STEPS,
            Math.max(0, stepsOfQuestions - (isTurnOfQuestion ? spent : 0)) + accrued - steps);
    isTurnOfQuestion = isQuestion;
    long left = isQuestion ? stepsOfQuestions : steps;
    filling = Math.min(MOST_FILLING, filling + (nowUs - accruedAtUs) * FILLING_PER_US);
    accruedAtUs = nowUs;
    share =
        Math.max(
                isQuestion ? 0 : assured.leftTo(token),
                mayUseReserve ? left : left - MOST_STEPS / 2)
            / 2;
    allowance -= drawsOnAllowance ? spent : 0;
    drawsOnAllowance = delaysReport && !mayUseReserve;
    long allowed = Math.max(FEW_STEPS, allowance / 2);
    isCutToAllowance = drawsOnAllowance && allowed < share;
    share = isCutToAllowance ? allowed : share;
    spent = 0;
  }

  /**
   * Charges the expression whose turn it is, and throws {@link Overrun} if it has no share left.
   */
  public void spend(int count) {
    spent += count;
    if (spent > share) {
      throw new Overrun();
    }
  }

  /** Returns whether a new window may take recorded samples now. If not, it goes on later. */
  public boolean mayFill() {
    return filling > (delaysReport ? FILLING_HELD_BACK : 0);
  }

  public void spendOnFilling(long samples) {
    filling -= samples;
  }

  /** Whether this turn has fewer steps than it would have if no report waited for it. */
  public boolean isCutToAllowance() {
    return isCutToAllowance;
  }

  /** Returns how long an equal part of the rate takes to repay what this turn has spent. */
  public long repaymentUs(int parts) {
    return spent * parts * (isCutToAllowance ? ALLOWANCE_PARTS : 1) / STEPS_PER_US;
  }

  /** Returns the steps that this turn has taken, short of the work that it was refused. */
  public long stepsTaken() {
    return Math.min(spent, share);
  }
}
