package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.evidence.Summaries.Remarks;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.StepReader;
import io.leeway.protocol.wire.BitReader;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import java.util.Iterator;
import java.util.function.IntUnaryOperator;

/**
 * Decodes what one {@link SummaryWriter} has encoded. Once it has missed or refused a message, it
 * refuses every other until one starts afresh.
 */
public final class SummaryReader {
  private static final Combination[] COMBINATIONS = Combination.values();

  /** It makes room for no more rows or cells than this on the sender's word. */
  private static final int MAX_ANNOUNCED = 1 << 20;

  private LastSummaries last = new LastSummaries(new KeyTable());
  private long nextSerial;

  /**
   * Returns the next message's rows.
   *
   * @throws io.leeway.protocol.wire.MalformedMessageException which ends the link
   */
  public Summaries read(Summaries message) {
    Bytes encoded = message.encoded();
    return encoded == null ? message : encoded.decode(this::read);
  }

  private Summaries read(WireReader in) {
    long serial = in.unsigned();
    require(serial == 0 || serial == nextSerial, "some summaries were lost");
    // If this message is refused, it has spoilt the bases.
    nextSerial = 0;
    if (serial == 0) {
      last = new LastSummaries(new KeyTable());
    }
    KeyTable keys = last.values.keys();
    for (int left = in.length(); left > 0; left--) {
      require(keys.size() == keys.numberOf(Key.readFrontCoded(in)), "a key is spelt twice");
    }
    Iterator<Remarks> remarks = in.list(Remarks::read).iterator();
    int rows = in.index();
    Summaries read =
        new Summaries(keys, Math.min(rows, MAX_ANNOUNCED), Math.min(in.index(), MAX_ANNOUNCED));
    StepReader steps = new StepReader(in);
    IntUnaryOperator keyOf = name -> name < keys.size() ? name : -1;
    for (int row = 0, next = 0; row < rows; row++) {
      int number = readNumber(next, steps.bits());
      readFields(number, steps.bits(), remarks);
      steps.note(last.fingerprint(number));
      steps.read(last.values, number, keyOf, read.values(), row);
      addRow(number, read);
      next = number + 1;
    }
    steps.finish();
    last.values.compact();
    nextSerial = serial + 1;
    return read;
  }

  private int readNumber(int next, BitReader in) {
    int number = in.stepFrom(LastSummaries.NUMBER, next);
    require(number <= last.size, "an unknown term");
    return number < last.size ? number : last.add(in.fixed(Long.SIZE));
  }

  private void readFields(int number, BitReader in, Iterator<Remarks> remarks) {
    if (!in.flag()) {
      last.kinds[number] ^= in.index(LastSummaries.KIND);
      require(last.kinds[number] / 2 < COMBINATIONS.length, "an unknown combination");
      last.reporting[number] = in.stepFrom(LastSummaries.REPORTING, last.reporting[number]);
      if (in.flag()) {
        require(remarks.hasNext(), "some remarks are missing");
        last.remarks[number] = remarks.next();
      }
    }
    last.demands[number] = in.stepFrom(LastSummaries.DEMAND, last.demands[number]);
  }

  /** Adds the row whose values have just been read. */
  private void addRow(int number, Summaries read) {
    require(KeyedSummary.canList(read.values(), read.size()), "a summary lists too much");
    last.values.copy(read.values(), read.size(), number);
    read.add(
        last.terms[number],
        COMBINATIONS[last.kinds[number] / 2],
        last.reporting[number],
        last.kinds[number] % 2 == 1,
        last.remarks[number],
        LastSummaries.expanded(last.demands[number]));
  }
}
