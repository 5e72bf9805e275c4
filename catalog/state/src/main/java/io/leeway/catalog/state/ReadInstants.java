package io.leeway.catalog.state;

import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The latest instant between beats for which each query's answer has been read. Every coordinator
 * knows when the beats are, but only this tells it how new an answer another may have given since.
 */
public final class ReadInstants {
  private final SortedMap<String, Long> byQuery = new TreeMap<>();

  /** Any query may have been read up to this time: under a former lease, or before a conversion. */
  private long anyReadUs;

  /** Returns zero if there is none, or only one that a wrong clock has dated ahead. */
  public long latestUs(String query, long nowUs) {
    long instantUs = byQuery.getOrDefault(query, 0L);
    return Math.max(
        isAhead(instantUs, nowUs) ? 0 : instantUs, isAhead(anyReadUs, nowUs) ? 0 : anyReadUs);
  }

  /** When the last change that counts as a read of every query was proposed, or else zero. */
  public long anyReadUs() {
    return anyReadUs;
  }

  void onAnyRead(long stampUs) {
    anyReadUs = stampUs;
  }

  /** It also forgets the instants that a beat has followed. */
  void record(RecordRead read, long stampUs, Timetable timetable) {
    byQuery.put(read.query(), Math.max(read.instantUs(), latestUs(read.query(), stampUs)));
    long passedUs = timetable.beatAtOrBefore(stampUs - AnswerTimes.LEAD_US);
    byQuery.values().removeIf(instantUs -> instantUs <= passedUs || isAhead(instantUs, stampUs));
  }

  private static boolean isAhead(long instantUs, long nowUs) {
    return instantUs > nowUs + AnswerTimes.LEAD_US;
  }

  void write(WireWriter out) {
    out.signed(anyReadUs);
    out.list(byQuery.entrySet(), (last, o) -> o.text(last.getKey()).signed(last.getValue()));
  }

  void read(WireReader in) {
    anyReadUs = in.signed();
    for (int left = in.length(); left > 0; left--) {
      byQuery.put(in.text(), in.signed());
    }
  }
}
