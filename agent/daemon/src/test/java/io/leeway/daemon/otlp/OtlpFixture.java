package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;

/** The OTLP input with a clock that tests move, and the requests that they send it. */
abstract class OtlpFixture {
  static final int DELTA = 1;
  static final int CUMULATIVE = 2;
  static final Pattern TIME = Pattern.compile("'timeUnixNano':'(\\d+)'");
  static final String JSON = "application/json";

  final SeriesProbe probe = new SeriesProbe();
  OtlpStreams streams = streamsOf(new Senders(false, false, timeNs -> true));

  /** The number of the connection that requests come by. */
  long connection = 1;

  @BeforeEach
  void startBeforeThePresent() {
    probe.nowUs = Clock.SYSTEM.monotonicUs() - 9_000_000;
    streams.addFeeds(probe.store);
    streams.publish(probe.nowUs);
  }

  void startAgainWith(Senders senders) {
    streams.removeFeeds();
    streams = streamsOf(senders);
    startBeforeThePresent();
  }

  static OtlpStreams streamsOf(Senders senders) {
    return new OtlpStreams(Staleness.DEFAULT, Duration.ofSeconds(2), senders);
  }

  /** Pushes two collections, a second apart, since a sender's first is never taken to be whole. */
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
    PauseDetector pauses = new PauseDetector(probe, streams::onPause);
    probe.nowUs += seconds * 1_000_000L;
    pauses.tick();
    streams.publish(probe.nowUs);
  }

  void publishAfter(int seconds) {
    probe.nowUs += seconds * 1_000_000L;
    streams.publish(probe.nowUs);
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
          {'timeUnixNano':'%d000000000','scale':%d,'positive':{'offset':%d,'bucketCounts':[%s]}}]}}
        """
        .formatted(timeS, scale, offset, counts);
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
    streams.take(request, connection, nowUs);
  }
}
