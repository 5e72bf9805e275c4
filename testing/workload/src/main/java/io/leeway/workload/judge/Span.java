package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.List;

/** A stretch of time that includes its beginning and not its end. It may be empty. */
record Span(long fromUs, long untilUs) {
  /** Later than anything in a record, yet safe to add to. */
  static final long NEVER = Long.MAX_VALUE / 2;

  long lengthUs() {
    return Math.max(0, untilUs - fromUs);
  }

  boolean holds(long instantUs) {
    return fromUs <= instantUs && instantUs < untilUs;
  }

  boolean covers(Span other) {
    return fromUs <= other.fromUs && other.untilUs <= untilUs;
  }

  Span within(Span other) {
    return new Span(Math.max(fromUs, other.fromUs), Math.min(untilUs, other.untilUs));
  }

  /** What is left of this span once the holes are cut out. */
  List<Span> without(List<Span> holes) {
    List<Span> pieces = List.of(this);
    for (Span hole : holes) {
      List<Span> left = new ArrayList<>();
      for (Span piece : pieces) {
        left.add(piece.within(new Span(-NEVER, hole.fromUs)));
        left.add(piece.within(new Span(hole.untilUs, NEVER)));
      }
      left.removeIf(piece -> piece.lengthUs() == 0);
      pieces = left;
    }
    return pieces;
  }
}
