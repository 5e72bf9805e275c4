package io.leeway.server.store;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A set of whole numbers, such as instants, held as spans that are in order and do not touch. */
public record Spans(List<Span> all) {
  public static final Spans NONE = new Spans(List.of());

  /** The numbers from one until before another. */
  public record Span(long from, long until) {}

  public static Spans of(long from, long until) {
    return from < until ? new Spans(List.of(new Span(from, until))) : NONE;
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public boolean intersects(long from, long until) {
    int first = firstEndingAfter(from);
    return from < until && first < all.size() && all.get(first).from < until;
  }

  /** Returns what it has from one number until before another. */
  public List<Span> within(long from, long until) {
    List<Span> parts = new ArrayList<>();
    for (int at = firstEndingAfter(from); at < all.size() && all.get(at).from < until; at++) {
      parts.add(new Span(Math.max(from, all.get(at).from), Math.min(until, all.get(at).until)));
    }
    return parts;
  }

  private int firstEndingAfter(long number) {
    int low = 0;
    int high = all.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (all.get(middle).until <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns what is left without some spans, which may overlap and be in any order. */
  public Spans without(List<Span> others) {
    List<Span> cuts =
        others.stream()
            .filter(cut -> cut.from < cut.until)
            .sorted(Comparator.comparingLong(Span::from))
            .toList();
    List<Span> left = new ArrayList<>();
    int next = 0;
    long cutUntil = Long.MIN_VALUE;
    for (Span span : all) {
      for (; next < cuts.size() && cuts.get(next).from < span.until; next++) {
        long from = Math.max(span.from, cutUntil);
        if (from < cuts.get(next).from) {
          left.add(new Span(from, cuts.get(next).from));
        }
        cutUntil = Math.max(cutUntil, cuts.get(next).until);
      }
      if (cutUntil < span.until) {
        left.add(new Span(Math.max(span.from, cutUntil), span.until));
      }
    }
    return new Spans(left);
  }

  public void write(WireWriter out) {
    out.list(all, (span, to) -> to.signed(span.from).signed(span.until - span.from));
  }

  public static Spans read(WireReader in) {
    return new Spans(
        in.list(
            each -> {
              long from = each.signed();
              return new Span(from, from + each.signed());
            }));
  }
}
