package io.leeway.simulation.truth;

import java.util.ArrayList;
import java.util.List;

/** Records when faults were at work, since some promises hold only of a healthy network. */
public final class Disturbances {
  /** What a fault disturbs. */
  public enum Kind {
    /** The fault delays or loses the catalog's entries, and nothing else. */
    CATALOG,
    /** The fault strikes hosts or the network, so that news may be lost. */
    HOSTS
  }

  private record Span(Kind kind, long fromUs, long untilUs) {}

  /** By this time after a fault, delayed packets have arrived and links have been made again. */
  private static final long AFTERMATH_US = 6_000_000;

  private final List<Span> spans = new ArrayList<>();

  /** Faults must be added in the order of their beginnings. */
  public void add(Kind kind, long fromUs, long untilUs) {
    spans.add(new Span(kind, fromUs, untilUs + AFTERMATH_US));
  }

  boolean wereHostsHealthy(long fromUs, long untilUs) {
    return spans.stream()
        .noneMatch(
            span ->
                span.kind() == Kind.HOSTS && span.fromUs() <= untilUs && fromUs <= span.untilUs());
  }

  /** Returns the end of the first stretch of this length, from a time on, that has no fault. */
  long endOfCalmUs(long fromUs, long lengthUs) {
    long calmFromUs = fromUs;
    for (Span span : spans) {
      if (span.fromUs() <= calmFromUs + lengthUs) {
        calmFromUs = Math.max(calmFromUs, span.untilUs());
      }
    }
    return calmFromUs + lengthUs;
  }
}
