package io.leeway.relay.evidence;

import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.Combiner;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.PlainSums;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The arrays in which one digest is worked out. All the relays on a thread share them, so that they
 * stay in the processor's cache and a host needs them only once.
 */
final class Workspace {
  private static final ThreadLocal<Workspace> OF_THREAD = ThreadLocal.withInitial(Workspace::new);

  final ZoneReadings readings = new ZoneReadings();
  final PlainSums sums = new PlainSums();
  final Combiner combiner = new Combiner();
  final Combiner ofOneServer = new Combiner();
  final IntArrayList numbers = new IntArrayList();
  final RowIndex index = new RowIndex();
  final Rows scratch = new Rows(new KeyTable());
  final Rows cells = new Rows(scratch.keys());
  final Tallies truth = new Tallies(scratch.keys());
  final Tallies claims = new Tallies(scratch.keys());
  final Updates updates = new Updates(scratch.keys());

  /** Counts how often it has been taken, so that an earlier user can tell that it has lost it. */
  private long turn;

  private Workspace() {}

  /** Returns this thread's workspace, whose last user must not read it again. */
  static Workspace take() {
    Workspace space = OF_THREAD.get();
    space.turn++;
    return space;
  }

  long turn() {
    return turn;
  }
}
