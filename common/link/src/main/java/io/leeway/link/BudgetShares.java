package io.leeway.link;

import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** A relay names the server that uses most of each budget, and its owner passes that on. */
public record BudgetShares(List<BudgetShare> fullest) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(fullest, BudgetShare::write);
  }

  static BudgetShares read(WireReader in) {
    return new BudgetShares(in.list(BudgetShare.Budget.values().length, BudgetShare::read));
  }
}
