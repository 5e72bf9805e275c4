package io.leeway.model.roster;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * A roster's zones by their numbers. It is immutable, and versions share the pages that they have
 * in common. A large fleet has hundreds of versions at each beat, and to make or compare one must
 * not touch all its zones.
 */
final class ZoneList extends AbstractList<Zone> implements RandomAccess {
  static final ZoneList EMPTY = new ZoneList(new Zone[0][], 0);

  private static final int PAGE = 64;

  private final Zone[][] pages;
  private final int size;

  private ZoneList(Zone[][] pages, int size) {
    this.pages = pages;
    this.size = size;
  }

  /** Replaces some zones, and adds those whose numbers are the next. */
  ZoneList with(List<Zone> others) {
    int count = size;
    for (Zone zone : others) {
      count = Math.max(count, zone.number() + 1);
    }
    Zone[][] changed = Arrays.copyOf(pages, (count + PAGE - 1) / PAGE);
    for (Zone zone : others) {
      int page = zone.number() / PAGE;
      if (changed[page] == null) {
        changed[page] = new Zone[PAGE];
      } else if (page < pages.length && changed[page] == pages[page]) {
        changed[page] = pages[page].clone();
      }
      changed[page][zone.number() % PAGE] = zone;
    }
    return new ZoneList(changed, count);
  }

  /** Returns the numbers, rising, of the zones that differ in another list, or are in only one. */
  int[] unlike(ZoneList other) {
    IntList unlike = new IntArrayList();
    int inBoth = Math.min(size, other.size);
    for (int first = 0; first < inBoth; first += PAGE) {
      Zone[] own = pages[first / PAGE];
      Zone[] others = other.pages[first / PAGE];
      for (int at = 0; own != others && at < Math.min(PAGE, inBoth - first); at++) {
        if (own[at] != others[at]) {
          unlike.add(first + at);
        }
      }
    }
    for (int number = inBoth; number < Math.max(size, other.size); number++) {
      unlike.add(number);
    }
    return unlike.toIntArray();
  }

  @Override
  public Zone get(int number) {
    Objects.checkIndex(number, size);
    return pages[number / PAGE][number % PAGE];
  }

  @Override
  public int size() {
    return size;
  }
}
