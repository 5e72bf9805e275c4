package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyMemo;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the values of different servers, key by key. Relays, coordinators and the merge all use
 * it, and a missing server is added like any other: as one that may have any key.
 *
 * <p>One combiner serves subject after subject, and allocates nothing once its arrays have grown.
 */
public final class Combiner {
  private final Totals totals = new Totals();
  private final KeyMemo memo = new KeyMemo();
  private final Bins bins = new Bins();
  private final Contenders contenders = new Contenders(totals);
  private final Lister lister = new Lister(totals);
  private final Rows scratch = new Rows(totals.keys());
  private Combination combination = Combination.SUM;
  private Listing served = Listing.ALL;

  public Combiner() {}

  /** Makes one that has begun with a table of its own, for work that is seldom done. */
  public Combiner(Combination how) {
    begin(totals.keys(), how, Listing.ALL);
  }

  /**
   * Starts afresh.
   *
   * @param keys numbers the result's keys. Values in the same table are the quickest to add
   * @param listing gives the bins in which a {@link Distribution} counts servers' values, and the
   *     series of servers that a ranking keeps apart from its rest
   */
  public void begin(KeyTable keys, Combination how, Listing listing) {
    combination = how;
    served = listing;
    totals.clear(keys, how);
    contenders.clear();
  }

  /**
   * Says, before any value is added, that the result will be written with a listing. The keys of a
   * sum that are below its window may then be bounded together at once.
   *
   * @return the numbers of the keys that the listing wants, or null if they were not needed
   */
  public int @Nullable [] expect(Listing listing) {
    if (combination != Combination.SUM || !(listing.window().lo() > 0)) {
      return null;
    }
    totals.setFloor(listing.window().lo());
    int[] wanted = listing.numberWanted(totals.keys(), memo);
    for (int key : wanted) {
      totals.slotOf(key);
    }
    return wanted;
  }

  /**
   * Adds all of one server's values.
   *
   * @param server the number of the key that is its id, which only a ranking needs
   */
  public void addServer(int server, Rows rows, int row) {
    if (combination.keepsServersApart()) {
      contenders.add(server, rows, row, served);
    } else if (combination == Combination.DISTRIBUTION) {
      for (int cell = rows.start(row); cell < rows.end(row); cell++) {
        count(rows.lo(cell), rows.hi(cell), rows.surely(cell), rows.possibly(cell));
      }
    } else {
      totals.addRow(rows, row);
    }
  }

  /** Adds the values of the server with this id, for work that is seldom done. */
  public void addServer(String id, List<KeyedValue> values) {
    scratch.clear(totals.keys());
    new KeyedSummary(values, null).copyTo(scratch, 0);
    addServer(totals.keys().numberOf(Key.of(id)), scratch, 0);
  }

  /** Adds a server that surely has one value, with no key. */
  public void addServer(int server, double lo, double hi) {
    if (combination == Combination.DISTRIBUTION) {
      count(lo, hi, 1, 1);
    } else {
      totals.add(combination.keepsServersApart() ? server : KeyTable.NONE, lo, hi, 1, 1);
    }
  }

  /** Adds the combined values of some other servers. */
  public void add(Rows rows, int row) {
    totals.addRow(rows, row);
  }

  /** Adds the combined values of so many servers, whose filters may allow for more of them. */
  public void add(Rows rows, int row, int servers) {
    totals.addRow(rows, row, mostHoldersAmong(servers));
  }

  /** Does the same for a row whose rest some ceilings may refine. */
  public void add(Rows rows, Ceilings ceilings, int row, int servers) {
    totals.addRow(rows, ceilings, row, mostHoldersAmong(servers));
  }

  /** Adds the combined value of some other servers, which have no key. */
  public void add(double lo, double hi, int surely, int possibly) {
    totals.add(KeyTable.NONE, lo, hi, surely, possibly);
  }

  public void add(KeyedSummary summary) {
    scratch.clear(totals.keys());
    summary.copyTo(scratch, 0);
    add(scratch, 0);
  }

  /** Returns how many keys it has. */
  public int size() {
    contenders.settle(served);
    totals.settle();
    return totals.size();
  }

  /** Returns about how many bytes a listing's row would take, with its keys spelt out. */
  public int weight(Listing listing) {
    long listed = Math.min(size(), (long) listing.leaders() + listing.wanted().size());
    return listed == 0 ? 0 : (int) (totals.weight() * listed / size());
  }

  /**
   * Joins a distribution's neighbouring bins until they have no more than this {@link #weight}. A
   * bin that was left out instead would leave every quantile open.
   */
  public void fitBins(int mostWeight) {
    while (combination == Combination.DISTRIBUTION
        && totals.weight() > Math.min(mostWeight, KeyedSummary.MAX_WEIGHT)
        && totals.size() > 1
        && totals.possibly(Totals.REST) == 0) {
      bins.joinInPairs(totals);
    }
  }

  /** Leaves a distribution one bin for all that are below a range, and one for all above it. */
  public void joinBinsOutside(Range kept) {
    totals.settle();
    bins.joinOutside(kept, totals, scratch);
  }

  /** Writes a row with every key, which may be more than one on the wire can hold. */
  public void writeAll(Rows into, int row) {
    contenders.settle(served);
    totals.settle();
    totals.writeAll(into, row);
  }

  /** Writes a row with a listing's keys, or fewer if they have more than this {@link #weight}. */
  public void write(Listing listing, int mostWeight, Rows into, int row) {
    write(listing, null, mostWeight, into, row);
  }

  /** Does the same, given the numbers of the keys that the listing wants, if they are known. */
  public void write(
      Listing listing, int @Nullable [] wantedKeys, int mostWeight, Rows into, int row) {
    fitBins(mostWeight);
    boolean leavesOut =
        size() > listing.leaders()
            || (totals.possibly(Totals.REST) > 0 && !listing.equals(Listing.ALL))
            || (combination != Combination.DISTRIBUTION && !listing.window().contains(Range.ALL))
            || totals.weight() > mostWeight
            || !KeyedSummary.canList(size(), totals.weight());
    if (leavesOut) {
      lister.write(listing, wantedKeys, mostWeight, into, row);
    } else {
      totals.writeAll(into, row);
    }
  }

  public KeyedSummary summary(Listing listing) {
    scratch.clear(totals.keys());
    write(listing, KeyedSummary.MAX_WEIGHT_OF_LONG_KEYS, scratch, 0);
    return KeyedSummary.of(scratch, 0);
  }

  /** Returns a summary that lists every key. */
  public KeyedSummary uncut() {
    scratch.clear(totals.keys());
    writeAll(scratch, 0);
    return KeyedSummary.of(scratch, 0);
  }

  private int mostHoldersAmong(int servers) {
    return combination == Combination.DISTRIBUTION ? KeyedValue.MAX_HOLDERS : servers;
  }

  private void count(double lo, double hi, int surely, int possibly) {
    totals.add(bins.binOf(lo, hi, served, totals.keys()), 1, 1, surely, possibly);
  }
}
