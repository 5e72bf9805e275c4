package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * An agent says how much it uses of one of its limits. It only warns operators, and no answer
 * depends on it.
 */
public record BudgetShare(String source, Budget budget, int used, int limit) implements Datagram {
  /** A limit of each agent. The order is part of the wire format. */
  public enum Budget {
    EXPRESSIONS,
    /** The series that queries need of one input. */
    INPUT_SERIES,
    WINDOW_NUMBERS,
    REPORT_BYTES
  }

  public BudgetShare {
    if (used < 0 || limit <= 0) {
      throw new IllegalArgumentException("an impossible use of a budget");
    }
  }

  public double share() {
    return (double) used / limit;
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).choice(budget).unsigned(used).unsigned(limit);
  }

  public static BudgetShare read(WireReader in) {
    return new BudgetShare(in.text(), in.choice(Budget.values()), in.index(), in.index());
  }
}
