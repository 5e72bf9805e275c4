package io.leeway.agent.series.window;

import static io.leeway.agent.series.SampleNotes.NO_STAMP;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How far each series' own timestamps were ahead of the readings that showed them, over a window.
 * The time that a series' samples cover is the time between the readings, plus the gain in its
 * lead. A series keeps its lead while it is away, and has its first lead before it appears.
 */
final class Leads {
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared or handed out.
  private record Row(long atUs, long[] leadsUs) {}

  /** The leads at the window's checkpoints. The first row also stands for all earlier times. */
  private final List<Row> rows = new ArrayList<>();

  private long[] leadsUs;

  /** For each series, the reading from which it has always had a timestamp, if it has one now. */
  private long[] stampedSinceUs;

  Leads(int series) {
    leadsUs = new long[series];
    Arrays.fill(leadsUs, NO_STAMP);
    stampedSinceUs = leadsUs.clone();
    keep(Long.MIN_VALUE);
  }

  /** Takes the timestamps of a reading. */
  void take(SampleNotes notes, long atUs) {
    for (int series = 0; series < leadsUs.length; series++) {
      long stampUs = notes.stampUs(series);
      if (stampUs == NO_STAMP) {
        stampedSinceUs[series] = NO_STAMP;
        continue;
      } else if (stampedSinceUs[series] == NO_STAMP) {
        stampedSinceUs[series] = atUs;
      }
      for (int row = 0; leadsUs[series] == NO_STAMP && row < rows.size(); row++) {
        rows.get(row).leadsUs()[series] = stampUs - atUs;
      }
      leadsUs[series] = stampUs - atUs;
    }
  }

  /** Keeps the present leads as those of a checkpoint. */
  void keep(long atUs) {
    rows.add(new Row(atUs, leadsUs.clone()));
  }

  void forgetBefore(long startUs) {
    rows.subList(0, rowAt(startUs)).clear();
  }

  /** Returns how much more time a series' samples cover, since a checkpoint, than the readings. */
  long gainUs(int series, long sinceUs) {
    return leadsUs[series] - rows.get(rowAt(sinceUs)).leadsUs()[series];
  }

  /** Returns whether a series has had a timestamp at every reading since this one. */
  boolean isStampedSince(int series, long sinceUs) {
    return stampedSinceUs[series] != NO_STAMP && stampedSinceUs[series] <= sinceUs;
  }

  void rearrange(int[] origins) {
    leadsUs = Origins.rearranged(leadsUs, origins);
    stampedSinceUs = Origins.rearranged(stampedSinceUs, origins);
    rows.replaceAll(row -> new Row(row.atUs(), Origins.rearranged(row.leadsUs(), origins)));
  }

  void transfer(Transfer state) {
    leadsUs = state.of(leadsUs);
    stampedSinceUs = state.of(stampedSinceUs);
    int count = state.of(rows.size());
    while (rows.size() < count) {
      keep(0);
    }
    rows.replaceAll(row -> new Row(state.of(row.atUs()), state.of(row.leadsUs())));
  }

  int cellsPerSeries() {
    return rows.size() + 2;
  }

  private int rowAt(long timeUs) {
    int row = 0;
    while (row + 1 < rows.size() && rows.get(row + 1).atUs() <= timeUs) {
      row++;
    }
    return row;
  }
}
