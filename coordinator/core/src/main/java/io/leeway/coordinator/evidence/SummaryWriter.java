package io.leeway.coordinator.evidence;

import io.leeway.coordinator.evidence.Summaries.Remarks;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.keyed.StepWriter;
import io.leeway.protocol.wire.BitWriter;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Encodes the summaries for one {@link SummaryReader}, which must be given every message in order.
 * It spells each key once, and sends each summary as steps from {@linkplain LastSummaries the last}
 * of its term. Values are rounded outwards.
 */
public final class SummaryWriter {
  /** It starts afresh once it has numbered so many more terms than twice the most in a message. */
  private static final int SPARE_TERMS = 1_000;

  /** It also does once a table of its own takes so many bytes. */
  private static final long MAX_KEY_BYTES = 16 << 20;

  /** All the writers on a thread work in the same memory. */
  private static final ThreadLocal<StepWriter> STEPS = ThreadLocal.withInitial(StepWriter::new);

  private final boolean hasOwnKeys;
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private LastSummaries last = new LastSummaries(new KeyTable());

  /** By a key's number here, its number at the reader, or zero if it has not been spelt. */
  private int[] names = {};

  private int spelt;
  private long serial;
  private int mostRows;

  /** Takes messages that mostly share one table of keys. It starts afresh with each new table. */
  public SummaryWriter() {
    this(false);
  }

  private SummaryWriter(boolean hasOwnKeys) {
    this.hasOwnKeys = hasOwnKeys;
  }

  /** Returns one that has a table of its own, for messages that each have another. */
  public static SummaryWriter withOwnKeys() {
    return new SummaryWriter(true);
  }

  /** Returns some rows as the next message that the reader must be sent. */
  public Summaries write(Summaries all, IntPredicate wanted) {
    return Summaries.encodedAs(encode(all, wanted));
  }

  Bytes encode(Summaries all, IntPredicate wanted) {
    KeyTable keys = all.values().keys();
    KeyTable known = last.values.keys();
    if ((hasOwnKeys ? known.footprint() > MAX_KEY_BYTES : keys != known && all.size() > 0)
        || last.size > SPARE_TERMS + 2L * mostRows) {
      startAfresh(hasOwnKeys ? new KeyTable() : keys);
    }
    List<Key> added = new ArrayList<>();
    IntUnaryOperator nameOf = key -> nameOf(last.values.keys().numberOf(keys, key), added);
    StepWriter steps = STEPS.get();
    steps.clear();
    List<Remarks> remarks = new ArrayList<>();
    int rows = 0;
    int cells = 0;
    for (int row = 0, next = 0; row < all.size(); row++) {
      if (wanted.test(row)) {
        int number = writeNumber(all.term(row), next, steps.bits());
        writeFields(all, row, number, steps.bits(), remarks);
        steps.note(last.fingerprint(number));
        writeValues(all, row, number, nameOf, steps);
        next = number + 1;
        rows++;
        cells += all.values().size(row) + (all.values().rest(row) == Rows.ABSENT ? 0 : 1);
      }
    }
    mostRows = Math.max(mostRows, rows);
    last.values.compact();
    WireWriter out = new WireWriter(steps.bits().size());
    out.unsigned(serial++).list(added, Key::writeFrontCoded).list(remarks, Remarks::write);
    out.unsigned(rows).unsigned(cells);
    steps.finish(0, out);
    return Bytes.of(out.toBytes());
  }

  private void startAfresh(KeyTable keys) {
    last = new LastSummaries(keys);
    numbers.clear();
    names = new int[0];
    spelt = 0;
    serial = 0;
    mostRows = 0;
  }

  private int nameOf(int key, List<Key> added) {
    names = IntArrays.grow(names, key + 1);
    if (names[key] == KeyTable.NONE && key != KeyTable.NONE) {
      names[key] = ++spelt;
      added.add(last.values.keys().key(key));
    }
    return names[key];
  }

  /** Terms mostly come in the order in which they first did, so the next is tried first. */
  private int writeNumber(long term, int next, BitWriter out) {
    int number =
        next < last.size && last.terms[next] == term ? next : numbers.getOrDefault(term, last.size);
    out.signed(LastSummaries.NUMBER, number - next);
    if (number == last.size) {
      out.fixed(term, Long.SIZE);
      numbers.put(term, last.add(term));
    }
    return number;
  }

  private void writeFields(
      Summaries all, int row, int number, BitWriter out, List<Remarks> remarks) {
    int kind = 2 * all.combination(row).ordinal() + (all.isSharp(row) ? 1 : 0);
    boolean hasNewRemarks = !all.remarks(row).equals(last.remarks[number]);
    if (!out.flag(
        kind == last.kinds[number]
            && all.reporting(row) == last.reporting[number]
            && !hasNewRemarks)) {
      out.unsigned(LastSummaries.KIND, kind ^ last.kinds[number]);
      out.signed(LastSummaries.REPORTING, all.reporting(row) - last.reporting[number]);
      if (out.flag(hasNewRemarks)) {
        remarks.add(all.remarks(row));
      }
      last.kinds[number] = kind;
      last.reporting[number] = all.reporting(row);
      last.remarks[number] = all.remarks(row);
    }
    int demand = LastSummaries.shortened(all.demand(row));
    out.signed(LastSummaries.DEMAND, demand - last.demands[number]);
    last.demands[number] = demand;
  }

  private void writeValues(
      Summaries all, int row, int number, IntUnaryOperator nameOf, StepWriter steps) {
    Rows values = all.values();
    int most = RowCodec.MOST_BITS;
    // Only one end of a max may matter, however wide the value is, so both are kept as they are.
    // A sum is rounded very little, since its owner sees it unrounded and may be the one to probe
    // it.
    int least = all.combination(row).adds() ? RowCodec.COARSEST_BITS : most;
    int bits = RowCodec.bitsFor(values, row, least, most, RowCodec.SPARE_BITS);
    int ofRest = all.combination(row).adds() && !all.isSharp(row) ? Math.max(bits, least) : most;
    steps.write(values, row, bits, ofRest, last.values, number, nameOf, /* becomesBase= */ true);
  }
}
