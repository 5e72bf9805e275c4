package io.leeway.daemon.input;

import java.io.IOException;

/** Samples an input once a second, on a clock of its own. */
final class Reader {
  private final Input input;
  private long nowUs;
  private String problem = "";

  Reader(Input input) {
    this.input = input;
  }

  Sample next() {
    nowUs += 1_000_000;
    Sample sample = new Sample(nowUs);
    try {
      input.read(sample);
      problem = "";
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    return sample;
  }

  String problem() {
    return problem;
  }
}
