package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.BitSet;

/**
 * Chooses which series of a ranking get keys of their own, so that the table of keys follows the
 * listing and not the number of series. It keeps the series that have a key already, the foremost,
 * those that are wanted, and those that a {@link Listing#LONG} or a {@link Listing#STEADY} listing
 * adds. The others are bounded together, so any choice is sound.
 */
final class Contenders {
  /** No row on the wire lists more. */
  private static final int MAX_LEADERS = KeyedSummary.MAX_WEIGHT / KeyedSummary.weightOf(Key.NONE);

  private final Totals totals;

  /** The series that wait to be chosen, under the keys that they have on their servers. */
  private final Rows waiting;

  /** The cells of {@link #waiting}, which follow one another until some are chosen. */
  private final IntArrayList cells = new IntArrayList();

  private final IntArrayList servers = new IntArrayList();
  private final BitSet chosen = new BitSet();
  private final IntComparator byPlace = this::comparePlaces;
  private final IntComparator byKey = this::compareKeys;
  private int firstCell;

  Contenders(Totals totals) {
    this.totals = totals;
    this.waiting = new Rows(totals.keys());
  }

  void clear() {
    cells.clear();
    servers.clear();
  }

  void add(int server, Rows rows, int row, Listing listing) {
    KeyTable keys = totals.keys();
    boolean keepsFirst = rows.size(row) == 1 || listing.leaders() >= Listing.LONG;
    int first = keepsFirst ? foremostOf(rows, row) : Rows.ABSENT;
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      int series = keys.numberOf(rows.keys(), rows.key(cell));
      int key = cell == first ? keys.joined(server, series) : keys.findJoined(server, series);
      if (key < 0) {
        defer(server, rows, cell);
      } else {
        keep(key, rows, cell);
      }
    }
  }

  /** Gives each waiting series a key of its own, or else leaves it to the rest. */
  void settle(Listing listing) {
    if (cells.isEmpty()) {
      return;
    }
    KeyTable keys = totals.keys();
    listing.wanted().forEach(keys::numberOf);
    chosen.clear();
    choose(Math.min(MAX_LEADERS, listing.leaders()), byPlace);
    choose(listing.leaders() >= Listing.STEADY ? Listing.LONG : 0, byKey);
    for (int cell = firstCell; cell < waiting.nextCell(); cell++) {
      int key =
          chosen.get(cell)
              ? keys.joined(serverOf(cell), waiting.key(cell))
              : keys.findJoined(serverOf(cell), waiting.key(cell));
      if (key < 0) {
        totals.cover(waiting.lo(cell), waiting.hi(cell), waiting.possibly(cell));
      } else {
        keep(key, waiting, cell);
      }
    }
    clear();
  }

  private void defer(int server, Rows rows, int cell) {
    if (cells.isEmpty()) {
      waiting.clear(totals.keys());
      firstCell = waiting.nextCell();
    }
    cells.add(waiting.nextCell());
    servers.add(server);
    waiting.add(rows, cell);
  }

  private void keep(int key, Rows rows, int cell) {
    totals.add(key, rows.lo(cell), rows.hi(cell), rows.surely(cell), rows.possibly(cell));
  }

  private void choose(int most, IntComparator order) {
    for (int index = Foremost.moveToFront(cells, most, order) - 1; index >= 0; index--) {
      chosen.set(cells.getInt(index));
    }
  }

  private int foremostOf(Rows rows, int row) {
    int foremost = rows.start(row);
    for (int cell = foremost + 1; cell < rows.end(row); cell++) {
      foremost = placeOf(rows, cell) < placeOf(rows, foremost) ? cell : foremost;
    }
    return foremost;
  }

  private double placeOf(Rows rows, int cell) {
    return totals.combination().placeOf(rows.lo(cell), rows.hi(cell));
  }

  private int serverOf(int cell) {
    return servers.getInt(cell - firstCell);
  }

  private int comparePlaces(int one, int other) {
    return Foremost.compare(placeOf(waiting, one), one, placeOf(waiting, other), other);
  }

  private int compareKeys(int one, int other) {
    KeyTable keys = totals.keys();
    return serverOf(one) == serverOf(other)
        ? waiting.keyOf(one).compareTo(waiting.keyOf(other))
        : keys.key(serverOf(one)).compareTo(keys.key(serverOf(other)));
  }
}
