package io.leeway.agent.series;

import io.leeway.protocol.time.TimeFix;
import java.util.Arrays;

/**
 * What round trips have shown of the cluster's time less the monotonic clock, now and at earlier
 * readings. The clock has drifted between two readings by as much as that offset has changed.
 */
final class ClockOffsets {
  /** ntpd slews by one part in so many, 500 ppm, which one round trip is too slow to show. */
  private static final int PARTS_OF_A_SLEW = 2_000;

  private static final long SPACING_US = 10_000_000;

  /** They are thinned as they age, so that one is near the start of any window. */
  private static final int MOST_MARKS = 32;

  // A mark is a reading of the clock, and the least and the greatest offset at it.
  private static final int AT = 0;
  private static final int LEAST = 1;
  private static final int GREATEST = 2;
  private static final int CELLS = 3;

  /** The oldest is first. The last follows each round trip, until it is far from the one before. */
  private long[] marks = new long[2 * CELLS];

  private int end;

  /** Returns the most that a slew can add or take in so long. */
  static long slewUs(long elapsedUs) {
    return Math.abs(elapsedUs) / (PARTS_OF_A_SLEW - 1) + 1;
  }

  void add(TimeFix fix) {
    long atUs = fix.monotonicUs();
    long leastUs = fix.time().earliestUs() - atUs;
    long greatestUs = fix.time().latestUs() - atUs;
    int last = end - CELLS;
    if (last >= 0) {
      // A slow round trip says little, but the one before it still holds.
      long sharpLeastUs = Math.max(leastUs, leastUs(last, atUs));
      long sharpGreatestUs = Math.min(greatestUs, greatestUs(last, atUs));
      if (sharpLeastUs <= sharpGreatestUs) {
        leastUs = sharpLeastUs;
        greatestUs = sharpGreatestUs;
      }
    }
    if (last < CELLS || marks[last + AT] - marks[last - CELLS + AT] >= SPACING_US) {
      makeRoom(atUs);
      last = end;
      end += CELLS;
    }
    marks[last + AT] = atUs;
    marks[last + LEAST] = leastUs;
    marks[last + GREATEST] = greatestUs;
  }

  void clear() {
    end = 0;
  }

  /** Returns the most that the clock has gained or lost between two readings. */
  long driftUs(long fromUs, long untilUs) {
    long slewUs = slewUs(untilUs - fromUs);
    if (end == 0) {
      return slewUs;
    }
    int first = nearest(fromUs);
    int second = nearest(untilUs);
    return Math.min(
        slewUs,
        Math.max(
            greatestUs(second, untilUs) - leastUs(first, fromUs),
            greatestUs(first, fromUs) - leastUs(second, untilUs)));
  }

  private long leastUs(int mark, long atUs) {
    return marks[mark + LEAST] - slewUs(atUs - marks[mark + AT]);
  }

  private long greatestUs(int mark, long atUs) {
    return marks[mark + GREATEST] + slewUs(atUs - marks[mark + AT]);
  }

  private int nearest(long atUs) {
    int mark = end - CELLS;
    while (mark > 0 && atUs - marks[mark - CELLS + AT] < marks[mark + AT] - atUs) {
      mark -= CELLS;
    }
    return mark;
  }

  /** Beyond the limit, it drops the mark that leaves the smallest gap for its age. */
  private void makeRoom(long nowUs) {
    if (end == MOST_MARKS * CELLS) {
      int dropped = CELLS;
      for (int mark = 2 * CELLS; mark < end - CELLS; mark += CELLS) {
        if (gapForAge(mark, nowUs) < gapForAge(dropped, nowUs)) {
          dropped = mark;
        }
      }
      end -= CELLS;
      System.arraycopy(marks, dropped + CELLS, marks, dropped, end - dropped);
    } else if (end == marks.length) {
      marks = Arrays.copyOf(marks, 2 * end);
    }
  }

  private double gapForAge(int mark, long nowUs) {
    return (double) (marks[mark + CELLS + AT] - marks[mark - CELLS + AT])
        / (double) (nowUs - marks[mark + AT]);
  }
}
