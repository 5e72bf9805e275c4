package io.leeway.relay.evidence;

import io.leeway.protocol.datagram.Reading;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * The gauges of a zone's sources at one instant. They are copied to one array as each report
 * arrives, since the report has left the processor's cache by the time of the digest.
 */
final class GaugeReadings {
  private static final int FIELDS = 3;

  /** For each reading: its two ends, and the bits of its peak and its trough. */
  private long[] fields = {};

  private int size;

  /* By source: the names of its gauges, and where its readings begin. */
  private final List<?>[] names;
  private final int[] starts;

  /* Most sources share one list of names, so the last search is remembered. */
  private List<?> searched = List.of();
  private String sought = "";
  private int found = -1;

  GaugeReadings(int sources) {
    this.names = new List<?>[sources];
    Arrays.fill(names, List.of());
    this.starts = new int[sources];
  }

  void add(int source, SourceReport said) {
    int more = FIELDS * said.gauges().size();
    names[source] = said.gauges();
    starts[source] = size;
    fields = LongArrays.grow(fields, size == 0 ? more * starts.length : size + more);
    for (int gauge = 0; gauge < said.gauges().size(); gauge++) {
      Reading reading = said.report().readings().get(gauge);
      fields[size++] = Double.doubleToRawLongBits(reading.lo());
      fields[size++] = Double.doubleToRawLongBits(reading.hi());
      fields[size++] =
          (long) Float.floatToRawIntBits(reading.peak()) << Integer.SIZE
              | Integer.toUnsignedLong(Float.floatToRawIntBits(reading.trough()));
    }
  }

  /** Returns a source's reading of a gauge, or -1 if it has none that is known. */
  @SuppressWarnings("ReferenceEquality") // Equal objects only cost another search.
  int find(int source, String gauge) {
    if (names[source] != searched || gauge != sought) {
      searched = names[source];
      sought = gauge;
      found = searched.indexOf(gauge);
    }
    int reading = starts[source] + FIELDS * found;
    return found >= 0 && lo(reading) <= hi(reading) ? reading : -1;
  }

  double lo(int reading) {
    return Double.longBitsToDouble(fields[reading]);
  }

  double hi(int reading) {
    return Double.longBitsToDouble(fields[reading + 1]);
  }

  float peak(int reading) {
    return Float.intBitsToFloat((int) (fields[reading + 2] >> Integer.SIZE));
  }

  float trough(int reading) {
    return Float.intBitsToFloat((int) fields[reading + 2]);
  }
}
