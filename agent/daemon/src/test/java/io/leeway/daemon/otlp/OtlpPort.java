package io.leeway.daemon.otlp;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.Sampling;
import io.leeway.daemon.input.Staleness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The OTLP input without its server, so that a test can say when each request arrives. */
public final class OtlpPort {
  private final OtlpStreams streams;

  public OtlpPort(SeriesStore store, boolean wholeCollections) {
    streams =
        new OtlpStreams(
            Staleness.DEFAULT,
            Sampling.DEFAULT.maxAge(),
            new Senders(wholeCollections, false, timeNs -> true));
    streams.addFeeds(store);
  }

  public void receive(String json, long connection, long nowUs) {
    try {
      streams.take(OtlpJson.parse(json.getBytes(StandardCharsets.UTF_8)), connection, nowUs);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void sample(long nowUs) {
    streams.publish(nowUs);
  }
}
