package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A command that corrects the times which the catalog has taken from its proposers' stamps. Only a
 * coordinator whose clock may speak for the cluster proposes one.
 */
public sealed interface TimeChange extends Command {
  /** Says that the log held the changes of the roster up to a revision by a certain time. */
  record SettleRoster(long revision, long seenUs) implements TimeChange {
    @Override
    public void write(WireWriter out) {
      out.unsigned(revision).signed(seenUs);
    }
  }

  /**
   * Proposes the latest roster again, because a wrong clock has put its start far ahead. The
   * maintenance windows that the clock has ended early are put back.
   *
   * @param startUs that start; the command does nothing if the roster has another by now
   * @param windows the names of the maintenance windows whose ends were counted from that start
   */
  record RescheduleRoster(long startUs, List<String> windows) implements TimeChange {
    @Override
    public void write(WireWriter out) {
      out.signed(startUs).texts(windows);
    }
  }

  /** Has those queries up to a revision that a wrong clock has dated far ahead start now. */
  record RescheduleQueries(long revision) implements TimeChange {
    @Override
    public void write(WireWriter out) {
      out.unsigned(revision);
    }
  }
}
