package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.ReportTimes;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one run of an agent has reported of its server expressions. It outlasts sessions. */
public final class AgentExpressions {
  /** More than await a digest at one time. */
  private static final int MAX_INSTANTS = 64;

  /** Readings keep their own edition of the dictionaries, and each report may begin a new one. */
  private static final int MAX_BYTES_OF_NAMES = 4 * EncodedReadings.MAX_BYTES_OF_NAMES;

  private final ReadingsDecoder decoder = new ReadingsDecoder();
  private final NavigableMap<Long, Readings> byInstant = new TreeMap<>();
  private Readings latest = Readings.NONE;
  private long nextOrderAtUs = Long.MIN_VALUE;

  /** Whether a later report has made this one unreadable. */
  public boolean isOutdated(Report report) {
    EncodedReadings encoded = report.expressions();
    return encoded != null && decoder.isOutdated(encoded);
  }

  /** Keeps a report's readings. Returns false if they use names from a report that was lost. */
  public boolean accept(Report report, long keptUs, KeyPool keys) {
    EncodedReadings encoded = report.expressions();
    Readings readings = encoded == null ? Readings.NONE : decoder.accept(encoded, keys::intern);
    if (readings == null) {
      return false;
    }
    latest = readings;
    if (encoded != null) {
      byInstant.headMap(report.instantUs() - keptUs).clear();
      byInstant.putIfAbsent(report.instantUs(), readings);
      while (byInstant.size() > MAX_INSTANTS
          || Readings.bytesOfNames(byInstant.values()) > MAX_BYTES_OF_NAMES) {
        forgetFarthestFrom(report.instantUs());
      }
    }
    return true;
  }

  /** That is the oldest, unless the agent once reported for an instant far in the future. */
  private void forgetFarthestFrom(long instantUs) {
    long firstUs = byInstant.firstKey();
    long lastUs = byInstant.lastKey();
    byInstant.remove(instantUs - firstUs >= lastUs - instantUs ? firstUs : lastUs);
  }

  Readings at(long instantUs) {
    return byInstant.getOrDefault(instantUs, Readings.NONE);
  }

  /** The ids of the expressions in its last report. */
  List<Long> held() {
    return latest.expressions();
  }

  /** Orders are spaced, because a report may have crossed the last one, or be one of a flood. */
  boolean mayBeOrdered(long nowUs) {
    return nowUs >= nextOrderAtUs;
  }

  void onOrdered(long nowUs) {
    nextOrderAtUs = nowUs + ReportTimes.EXPRESSION_ORDER_US;
  }
}
