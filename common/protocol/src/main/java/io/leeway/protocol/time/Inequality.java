package io.leeway.protocol.time;

/** An ordering of two waits that the protocol depends on. */
final class Inequality {
  private Inequality() {}

  /**
   * Throws unless the first time is less than the second.
   *
   * @param purpose what would no longer be true otherwise
   */
  static void require(long lesserUs, long greaterUs, String purpose) {
    if (lesserUs >= greaterUs) {
      throw new IllegalStateException(
          "the timetable must ensure that %s, but %d us is not less than %d us"
              .formatted(purpose, lesserUs, greaterUs));
    }
  }
}
