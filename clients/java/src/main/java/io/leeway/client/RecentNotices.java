package io.leeway.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Recognises a notice that comes on both of a watch's streams while one replaces the other. */
final class RecentNotices {
  /** Several times as long as a new stream may take to open, during which it holds notices back. */
  static final long MEMORY_US = 15_000_000;

  static final int MAX_REMEMBERED = 1_024;

  /** Oldest first. */
  private final Map<Notice, Long> arrivalsUs = new LinkedHashMap<>();

  /** Remembers the notice, and returns whether it is new. */
  boolean add(Notice notice, long nowUs) {
    boolean isNew = arrivalsUs.putIfAbsent(notice, nowUs) == null;
    Iterator<Long> oldestFirst = arrivalsUs.values().iterator();
    while (oldestFirst.hasNext()
        && (nowUs - oldestFirst.next() > MEMORY_US || arrivalsUs.size() > MAX_REMEMBERED)) {
      oldestFirst.remove();
    }
    return isNew;
  }
}
