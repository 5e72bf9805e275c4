package io.leeway.coordinator.evidence;

import io.leeway.coordinator.evidence.Summaries.Remarks;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import java.util.Arrays;

/**
 * The last summary of each term that one stream of messages has carried, just as it was read. The
 * {@link SummaryWriter} and the {@link SummaryReader} each keep one, and number the terms in the
 * order in which they first came. A summary is sent as its differences from the last.
 *
 * <pre>
 * message = serial | new keys | new remarks | rows | cells | in bits: the rows
 * row = its term's number, as a step | its term's key, if it is new | 1 if the next three are as they were, or else 0 and they |
 *       its demand, as a step | its values, as steps
 * the three = combination and sharpness | reporting members, as a step | whether it has new remarks
 * </pre>
 *
 * A message with the serial 0 starts the stream afresh.
 */
final class LastSummaries {
  /* These are the contexts of a row's own numbers. */
  static final int NUMBER = 0;
  static final int KIND = 1;
  static final int REPORTING = 2;
  static final int DEMAND = 3;

  /** A demand only divides a term's width, so it is sent to within one part in 256. */
  private static final int DROPPED_BITS_OF_A_DEMAND = 16;

  /** These are the values, by the numbers of the terms. */
  final Rows values;

  long[] terms = {};

  /** A kind is twice the ordinal of a combination, plus one if the summary is sharp. */
  int[] kinds = {};

  int[] reporting = {};
  int[] demands = {};
  Remarks[] remarks = {};
  int size;

  LastSummaries(KeyTable keys) {
    this.values = new Rows(keys);
  }

  /** Numbers a term, whose last summary is taken to be empty. */
  int add(long term) {
    if (size == terms.length) {
      int room = size + size / 2 + 1;
      terms = Arrays.copyOf(terms, room);
      kinds = Arrays.copyOf(kinds, room);
      reporting = Arrays.copyOf(reporting, room);
      demands = Arrays.copyOf(demands, room);
      remarks = Arrays.copyOf(remarks, room);
    }
    terms[size] = term;
    remarks[size] = Remarks.NONE;
    return size++;
  }

  /** Returns a number that differs unless both ends hold the same of a term, besides its values. */
  long fingerprint(int number) {
    return terms[number] + 31L * (kinds[number] + 31L * reporting[number]);
  }

  static int shortened(float demand) {
    int half = 1 << (DROPPED_BITS_OF_A_DEMAND - 1);
    return (Float.floatToIntBits(demand) + half) >>> DROPPED_BITS_OF_A_DEMAND;
  }

  static float expanded(int demand) {
    return Float.intBitsToFloat(demand << DROPPED_BITS_OF_A_DEMAND);
  }
}
