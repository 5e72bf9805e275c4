package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.resource.v1.Resource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** The OTLP input with a clock that tests move, and the requests that they send it. */
abstract class OtlpFixture {
  static final int DELTA = 1;
  static final int CUMULATIVE = 2;
  static final Pattern TIME = Pattern.compile("'timeUnixNano':'(\\d+)'");
  static final String JSON = "application/json";

  private record Owner(Resource sender, long number) {}

  final SeriesProbe probe = new SeriesProbe();
  OtlpReceiver receiver = receiverOf(promising(false, false));

  /** The number of the connection that requests come by. Each sender has its own of that number. */
  long connection = 1;

  /** A connection by which all senders' requests come instead, as a proxy's. */
  @Nullable Connection shared;

  /** The agent's wall clock when a request comes, or null if it shows the request's own time. */
  @Nullable Long wallUs;

  private final Map<Owner, Connection> connections = new HashMap<>();
  Receipt receipt = new Receipt();

  @BeforeEach
  void startBeforeThePresent() {
    probe.nowUs = Clock.SYSTEM.monotonicUs() - 9_000_000;
    receiver.addFeeds(probe.store);
    receiver.publish(probe.nowUs);
  }

  void startAgainWith(OtlpConfig config) {
    receiver.removeFeeds();
    receiver = receiverOf(config);
    startBeforeThePresent();
  }

  static OtlpReceiver receiverOf(OtlpConfig config) {
    return new OtlpReceiver(config, Duration.ofSeconds(2));
  }

  static OtlpConfig promising(boolean wholeCollections, boolean uniqueResources) {
    return new OtlpConfig(
        Labels.NONE, MetricNames.ANY, Staleness.DEFAULT, wholeCollections, uniqueResources);
  }

  void closeOtherConnections() {
    closeConnections(number -> number != connection);
  }

  void closeConnections(LongPredicate numbers) {
    for (Owner owner : List.copyOf(connections.keySet())) {
      if (numbers.test(owner.number())) {
        requireNonNull(connections.remove(owner)).onClose();
      }
    }
  }

  /** Pushes two collections, a second apart, since a sender's first is in doubt for a while. */
  void begin(int afterS, String sender, String... metrics) throws IOException {
    String[] earlier =
        Arrays.stream(metrics)
            .map(metric -> TIME.matcher(metric).replaceAll(OtlpFixture::aSecondEarlier))
            .toArray(String[]::new);
    take(parse(sender, earlier), probe.nowUs + afterS * 1_000_000L - 1_500_000);
    pushAfter(afterS, sender, metrics);
  }

  static String aSecondEarlier(MatchResult time) {
    return "'timeUnixNano':'" + (Long.parseLong(time.group(1)) - 1_000_000_000) + "'";
  }

  void pushAfter(int seconds, String sender, String... metrics) throws IOException {
    take(parse(sender, metrics), probe.nowUs + seconds * 1_000_000L - 500_000);
    publishAfter(seconds);
  }

  void publishAfterPause(int seconds) {
    probe.nowUs += seconds * 1_000_000L;
    receiver.publish(probe.nowUs);
  }

  /** Lets some seconds pass, in steps that are too short to be taken for a pause. */
  void publishAfter(int seconds) {
    int left = seconds;
    for (; left > 10; left -= 10) {
      publishAfterPause(10);
    }
    publishAfterPause(left);
  }

  String problems() {
    return String.join("; ", receiver.problems(probe.nowUs));
  }

  static ServerExpression rateOf(String metric, int seconds, String... by) {
    ServerExpression rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of(metric), Duration.ofSeconds(seconds));
    return Aggregation.of(Aggregation.Function.SUM, rate, by);
  }

  static String counter(int temporality, int timeS, int value) {
    return """
        {'name':'hits','sum':{'aggregationTemporality':%d,'isMonotonic':true,'dataPoints':[
          {'timeUnixNano':'%d000000000','asInt':'%d','exemplars':[{'traceId':'5b8e'}]}]}}
        """
        .formatted(temporality, timeS, value);
  }

  static String startedAt(int startS, String metric) {
    return with("'startTimeUnixNano':'%d000000000'".formatted(startS), metric);
  }

  static String with(String field, String metric) {
    return metric.replace("'timeUnixNano'", field + ",'timeUnixNano'");
  }

  static String gauge(int timeS, String queue, int value) {
    return """
        {'name':'depth','later':[{}],'gauge':{'dataPoints':[{'timeUnixNano':'%d000000000',
          'attributes':[{'key':'queue','value':{'stringValue':'%s'}}],'asDouble':%d}]}}
        """
        .formatted(timeS, queue, value);
  }

  static String exponential(int timeS, int scale, int offset, String counts) {
    return """
        {'name':'wait','exponentialHistogram':{'aggregationTemporality':2,'dataPoints':[
          {'count':%d,'timeUnixNano':'%d000000000','scale':%d,'positive':{'offset':%d,'bucketCounts':[%s]}}]}}
        """
        .formatted(
            Pattern.compile("\\d+")
                .matcher(counts)
                .results()
                .mapToLong(it -> Long.parseLong(it.group()))
                .sum(),
            timeS,
            scale,
            offset,
            counts);
  }

  static MetricsData parse(String sender, String... metrics) throws IOException {
    return OtlpJson.parse(json(sender, metrics));
  }

  static byte[] json(String sender, String... metrics) {
    return """
        {'resourceMetrics':[{'resource':{'attributes':[
          {'key':'service.name','value':{'stringValue':'shop'}},
          {'key':'service.instance.id','value':{'stringValue':'%s'}}]},
         'scopeMetrics':[{'metrics':[%s]}]}]}
        """
        .formatted(sender, String.join(",", metrics))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  static int post(OtlpServer server, String type, byte[] body) throws IOException {
    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      out.write(body);
    }
    URI url = URI.create("http://127.0.0.1:" + server.address().getPort() + "/v1/metrics");
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setRequestProperty("Content-Type", type);
    connection.setRequestProperty("Content-Encoding", "gzip");
    connection.setDoOutput(true);
    zipped.writeTo(connection.getOutputStream());
    return connection.getResponseCode();
  }

  void take(MetricsData request, long nowUs) {
    long ownTimeNs =
        request.getResourceMetricsList().stream()
            .flatMap(resource -> resource.getScopeMetrics(0).getMetricsList().stream())
            .flatMap(metric -> DataPoint.allOf(metric).stream())
            .mapToLong(DataPoint::timeNs)
            .max()
            .orElse(0);
    Connection own =
        connections.computeIfAbsent(
            new Owner(request.getResourceMetrics(0).getResource(), connection),
            first -> new Connection());
    Arrival arrival =
        new Arrival(
            nowUs, wallUs == null ? ownTimeNs / 1_000 : wallUs, shared == null ? own : shared);
    receipt = requireNonNull(receiver.take(request, arrival));
  }
}
