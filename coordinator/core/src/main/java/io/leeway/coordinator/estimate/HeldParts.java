package io.leeway.coordinator.estimate;

import io.leeway.coordinator.frame.PeerMoves.Part;
import java.util.Arrays;

/** The latest part of one term from each coordinator that has told of one, in a single array. */
final class HeldParts {
  /* These are the places of a part's fields. */
  private static final int COORDINATOR = 0;
  private static final int BEAT = 1;
  private static final int VALUE = 2;
  private static final int CHANGED_AT = 3;
  private static final int FIELDS = 4;

  private long[] fields = {};

  /** Takes the part of the coordinator with some number, and returns whether that is news. */
  boolean put(int coordinator, Part part, long nowUs) {
    long value = Double.doubleToLongBits(part.value());
    int at = 0;
    while (at < fields.length && fields[at + COORDINATOR] != coordinator) {
      at += FIELDS;
    }
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, at + FIELDS);
      fields[at + COORDINATOR] = coordinator;
    } else if (fields[at + BEAT] == part.beatUs() && fields[at + VALUE] == value) {
      return false;
    }
    fields[at + BEAT] = part.beatUs();
    fields[at + VALUE] = value;
    fields[at + CHANGED_AT] = nowUs;
    return true;
  }

  int size() {
    return fields.length / FIELDS;
  }

  long beatUs(int part) {
    return fields[part * FIELDS + BEAT];
  }

  double value(int part) {
    return Double.longBitsToDouble(fields[part * FIELDS + VALUE]);
  }

  long changedAtUs(int part) {
    return fields[part * FIELDS + CHANGED_AT];
  }
}
