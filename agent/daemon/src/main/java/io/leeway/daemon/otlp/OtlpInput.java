package io.leeway.daemon.otlp;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.Sampling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes pushes as they come, and publishes what they said at the next sample. */
public final class OtlpInput implements Input {
  private final List<?> settings;
  private final InetSocketAddress listen;
  private final OtlpReceiver receiver;
  private @Nullable OtlpServer server;

  public OtlpInput(InetSocketAddress listen, OtlpConfig config, Sampling sampling) {
    this.listen = listen;
    this.settings = List.of(listen, config, sampling);
    this.receiver = new OtlpReceiver(config, sampling.maxAge());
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
    server = new OtlpServer(listen, receiver);
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    receiver.addFeeds(store);
  }

  @Override
  public void limitBytes(long most) {
    receiver.limitBytes(most);
  }

  @Override
  public void removeFeeds() {
    receiver.removeFeeds();
  }

  @Override
  public void read(InputSample sample) throws IOException {
    List<String> problems = receiver.problems(sample.atUs());
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }

  @Override
  public void publish(InputSample sample) {
    receiver.publish(sample.atUs());
  }

  @Override
  public synchronized void close() {
    if (server != null) {
      server.close();
      server = null;
    }
  }
}
