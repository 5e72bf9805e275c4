package io.leeway.catalog.state;

/** A limit on how many sources may be taken from a zone or from the fleet. It is at least one. */
record Share(int percent) {
  int of(int sources) {
    return Math.max(1, (int) ((long) sources * percent / 100));
  }
}
