package io.leeway.daemon.otlp;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.Sampling;
import io.leeway.daemon.input.Staleness;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes pushes as they come, and publishes what they said at the next sample. */
public final class OtlpInput implements Input {
  private final InetSocketAddress listen;
  private final OtlpStreams streams;
  private @Nullable OtlpServer server;

  public OtlpInput(InetSocketAddress listen, Staleness staleness, Sampling sampling) {
    this.listen = listen;
    this.streams = new OtlpStreams(staleness, sampling.maxAge());
  }

  @Override
  public String name() {
    return "otlp";
  }

  @Override
  public List<String> metrics() {
    return List.of();
  }

  @Override
  public void open() throws IOException {
    server = new OtlpServer(listen, streams);
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    streams.addFeeds(store);
  }

  @Override
  public void read(InputSample sample) throws IOException {
    List<String> problems = streams.problems(sample.atUs());
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }

  @Override
  public void publish(InputSample sample) {
    streams.publish(sample.atUs());
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
