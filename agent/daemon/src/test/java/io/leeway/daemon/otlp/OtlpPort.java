package io.leeway.daemon.otlp;

import io.leeway.agent.series.SeriesStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** The OTLP input without its server, so that a test can say when each request arrives. */
public final class OtlpPort {
  /** What the wall clock reads when the monotonic one reads zero. */
  public static final long EPOCH_US = 1_800_000_000_000_000L;

  private final Map<Long, Connection> connections = new HashMap<>();
  private final OtlpReceiver receiver;

  public OtlpPort(SeriesStore store) {
    receiver = OtlpFixture.receiverOf(OtlpFixture.promising(false, false));
    receiver.addFeeds(store);
  }

  public void receive(String json, long connection, long nowUs) {
    try {
      receiver.take(
          OtlpJson.parse(json.getBytes(StandardCharsets.UTF_8)),
          new Arrival(
              nowUs,
              EPOCH_US + nowUs,
              connections.computeIfAbsent(connection, first -> new Connection())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void sample(long nowUs) {
    receiver.publish(nowUs);
  }
}
