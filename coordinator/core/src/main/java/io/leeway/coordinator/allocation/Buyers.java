package io.leeway.coordinator.allocation;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Slacks;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Tells the buyers of one session how their subjects have moved, as its digests are applied. */
final class Buyers implements Layout.Listener {
  private final RelaySession session;
  private @Nullable Buyer[] byNumber = {};

  @SuppressWarnings("UnusedVariable") // It keeps the reads of preload from being left out.
  private int preloaded;

  Buyers(RelaySession session) {
    this.session = session;
  }

  void set(int number, @Nullable Buyer buyer) {
    if (number >= byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, number + number / 2 + 1);
    }
    byNumber[number] = buyer;
  }

  @Override
  public void preload() {
    int read = 0;
    for (Buyer buyer : byNumber) {
      read += buyer == null ? 0 : buyer.preload();
    }
    preloaded = read;
  }

  @Override
  public void onRecentred(int number, Rows centres, RowIndex index, Rows values) {
    Buyer buyer = number < byNumber.length ? byNumber[number] : null;
    if (buyer != null) {
      Slacks slacks = buyer.weighsKeys() ? session.slacks(number) : null;
      buyer.onRecentred(centres, index, values, number, slacks, session.instantUs());
    }
  }
}
