package io.leeway.daemon.input;

import io.leeway.agent.series.SeriesProbe;
import java.io.IOException;

/** Samples an input once a second, on a clock of its own. */
final class Reader {
  private final Input input;
  final SeriesProbe series;
  private String problem = "";

  Reader(Input input) {
    this(input, new SeriesProbe());
  }

  Reader(Input input, SeriesProbe series) {
    this.series = series;
    this.input = input;
    input.addFeeds(series.store);
  }

  InputSample next() {
    series.nowUs += 1_000_000;
    InputSample sample = new InputSample(series);
    try {
      input.read(sample);
      problem = "";
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    input.publish(sample);
    return sample;
  }

  String problem() {
    return problem;
  }

  void removeFeeds() {
    input.removeFeeds();
  }
}
