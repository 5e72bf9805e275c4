package io.leeway.daemon.otlp;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.Sampling;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes pushes as they come, and publishes what they said at the next sample. */
public final class OtlpInput implements Input {
  private final List<?> settings;
  private final InetSocketAddress listen;
  private final OtlpStreams streams;
  private final PauseDetector pauses;
  private final StepDetector steps = new StepDetector(Clock.SYSTEM);
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private @Nullable OtlpServer server;

  /**
   * Makes an input that is yet to be opened.
   *
   * @param wholeCollections a promise that no sender splits a collection between requests
   * @param uniqueResources a promise that no two processes have the same resource
   */
  public OtlpInput(
      InetSocketAddress listen,
      Staleness staleness,
      boolean wholeCollections,
      boolean uniqueResources,
      Sampling sampling) {
    this.listen = listen;
    this.settings = List.of(listen, staleness, wholeCollections, uniqueResources, sampling);
    this.streams =
        new OtlpStreams(
            staleness,
            sampling.maxAge(),
            new Senders(wholeCollections, uniqueResources, OtlpInput::isCurrent));
    this.pauses = new PauseDetector(Clock.SYSTEM, streams::onPause);
  }

  @Override
  public String name() {
    return "otlp";
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return List.of();
  }

  @Override
  public void open() throws IOException {
    server = new OtlpServer(listen, streams);
    var unused =
        timer.scheduleWithFixedDelay(pauses::tick, 0, PauseDetector.TICK_US, TimeUnit.MICROSECONDS);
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
  public void limitBytes(long most) {
    streams.limitBytes(most);
  }

  @Override
  public void removeFeeds() {
    streams.removeFeeds();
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
    pauses.tick();
    if (steps.hasStepped()) {
      streams.onClockStepped(sample.atUs());
    }
    streams.publish(sample.atUs());
  }

  @Override
  public synchronized void close() {
    timer.shutdown();
    if (server != null) {
      server.close();
      server = null;
    }
  }

  static boolean isCurrent(long timeNs) {
    return Math.abs(timeNs / 1e9 - Clock.SYSTEM.wallUs() / 1e6) <= Staleness.CURRENT_FOR_S;
  }
}
