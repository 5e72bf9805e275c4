package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.input.Staleness;
import io.leeway.fuzz.Target;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A request's body is refused, or its series can be published. */
public final class OtlpTarget implements Target {
  private static final String SEED =
      """
      {"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"intValue":1}}]},
      "scopeMetrics":[{"metrics":[
      {"name":"x","unit":"1","sum":{"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"1","asInt":"2"}]}},
      {"name":"x","summary":{"dataPoints":[{"timeUnixNano":1,"quantileValues":[{"quantile":0.5}]}]}},
      {"name":"x","histogram":{"aggregationTemporality":2,
        "dataPoints":[{"timeUnixNano":2,"explicitBounds":[1],"bucketCounts":[1,2]}]}},
      {"name":"x","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[
        {"timeUnixNano":3,"scale":5,"zeroCount":1,"positive":{"offset":-3,"bucketCounts":[1,2]}},
        {"timeUnixNano":4,"scale":1,"negative":{"bucketCounts":[1]}}]}}]}]}]}
      """;

  @Override
  public void accept(byte[] input) {
    MetricsData data;
    try {
      boolean isJson = input.length > 0 && input[0] == '{';
      data = isJson ? OtlpJson.parse(input) : MetricsData.parseFrom(input);
    } catch (IOException refused) {
      return;
    }
    SeriesStore store = new SeriesStore(Clock.SYSTEM, "s1", Map.of());
    store.setExpressions(List.of(SeriesSelector.of("x"), SeriesSelector.of("x_bucket")));
    OtlpReceiver receiver =
        new OtlpReceiver(
            new OtlpConfig(Labels.NONE, MetricNames.ANY, Staleness.DEFAULT, true, true),
            Duration.ofSeconds(2));
    receiver.addFeeds(store);
    receiver.take(data, new Arrival(0, 0, new Connection()));
    receiver.publish(1_000_000);
    receiver.publish(2 * Staleness.DEFAULT.forgetAfterUs());
  }

  @Override
  public List<byte[]> seeds() {
    try {
      return List.of(SEED.getBytes(UTF_8), OtlpJson.parse(SEED.getBytes(UTF_8)).toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
