package io.leeway.catalog.zookeeper;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Says when a log's entries were made, in a bounded size, so that a {@link Reading} can be compared
 * with the log after its entry has been dropped.
 *
 * <p>Members that start on old disks begin a new epoch, later than all the entries that they have
 * lost were made. So the log is kept as spans that part at its epochs and its longest pauses, and a
 * lost entry lies outside the span that has its index. Any thread may call.
 */
final class Outline {
  /** The text of so many is about 20 kB, which one request can carry over a poor link. */
  static final int MOST_SPANS = 256;

  private record Span(
      long firstIndex, long lastIndex, long firstZxid, long lastZxid, long fromMs, long untilMs) {
    static Span parse(String text) {
      long[] fields = Stream.of(text.split(" ")).mapToLong(Long::parseLong).toArray();
      return new Span(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
    }

    String text() {
      return "%s %s %s %s %s %s"
          .formatted(firstIndex, lastIndex, firstZxid, lastZxid, fromMs, untilMs);
    }

    Span joinedTo(Span next) {
      return new Span(
          firstIndex,
          next.lastIndex,
          firstZxid,
          next.lastZxid,
          Math.min(fromMs, next.fromMs),
          Math.max(untilMs, next.untilMs));
    }

    boolean contradicts(Reading reading) {
      return isWithin(reading.index(), firstIndex, lastIndex)
          && !(isWithin(reading.zxid(), firstZxid, lastZxid)
              && isWithin(reading.madeAtMs(), fromMs, untilMs));
    }

    private static boolean isWithin(long value, long least, long most) {
      return least <= value && value <= most;
    }
  }

  /** They leave out no entry between the first and the last. */
  private final List<Span> spans = new ArrayList<>();

  /** Returns the outline that {@link #text} wrote. */
  static Outline parse(String text) {
    Outline outline = new Outline();
    text.lines().map(Span::parse).forEach(outline.spans::add);
    return outline;
  }

  synchronized String text() {
    return spans.stream().map(Span::text).collect(joining("\n"));
  }

  synchronized long lastIndex() {
    return spans.isEmpty() ? 0 : spans.get(spans.size() - 1).lastIndex();
  }

  /** Takes the log's next entry. An outline that came with a snapshot may have it already. */
  synchronized void add(long index, long zxid, long madeAtMs) {
    if (index <= lastIndex()) {
      return;
    }
    spans.add(new Span(index, index, zxid, zxid, madeAtMs, madeAtMs));
    if (spans.size() > MOST_SPANS) {
      int second = leastTellingBreak();
      spans.set(second - 1, spans.get(second - 1).joinedTo(spans.remove(second)));
    }
  }

  /** Returns whether the log is sure to have had another entry at the reading's index. */
  synchronized boolean contradicts(Reading reading) {
    return reading.zxid() != 0 && spans.stream().anyMatch(span -> span.contradicts(reading));
  }

  /** Returns the span after the shortest pause in an epoch, or else after the oldest election. */
  private int leastTellingBreak() {
    int found = 1;
    long shortestMs = Long.MAX_VALUE;
    for (int at = 1; at < spans.size(); at++) {
      Span before = spans.get(at - 1);
      Span after = spans.get(at);
      long pauseMs = after.fromMs() - before.untilMs();
      if (pauseMs < shortestMs
          && ZxidUtils.getEpochFromZxid(before.lastZxid())
              == ZxidUtils.getEpochFromZxid(after.firstZxid())) {
        found = at;
        shortestMs = pauseMs;
      }
    }
    return found;
  }
}
