package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactory.Feature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.server.series.LabelOrder;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of Alertmanager's API, version 2, that Leeway needs. */
final class AlertmanagerClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int ALERTS_PER_REQUEST = 200;

  /** Label names could be chosen to overflow Jackson's table of field names, so it keeps none. */
  private static final ObjectMapper JSON =
      new ObjectMapper(JsonFactory.builder().disable(Feature.CANONICALIZE_FIELD_NAMES).build())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Says which cluster sent an alert. Its labels cannot, since they may include another's. */
  private static final String SENDER = "cluster_labels";

  record AlertJson(
      Map<String, String> labels,
      @Nullable Map<String, String> annotations,
      String startsAt,
      String endsAt) {
    static AlertJson of(AlertmanagerAlert alert) {
      return new AlertJson(
          alert.labels(),
          alert.annotations(),
          alert.startsAt().toString(),
          alert.endsAt().toString());
    }

    AlertmanagerAlert toAlert() {
      return new AlertmanagerAlert(
          new TreeMap<>(labels),
          annotations == null ? Map.of() : annotations,
          parse(startsAt),
          parse(endsAt));
    }

    private static Instant parse(String time) {
      return OffsetDateTime.parse(time).toInstant();
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String base;
  private final @Nullable String userInfo;
  private final Map<String, String> labels;
  private final String sender;

  /** By its labels, the number of the request in which {@link #postInTurns} last sent an alert. */
  private Map<Map<String, String>, Long> lastTurns = LabelOrder.newMap();

  private long turn;

  /** Takes the labels that this cluster adds to every alert. */
  AlertmanagerClient(URI url, Map<String, String> labels) {
    this.labels = new TreeMap<>(labels);
    this.sender = matchers().collect(Collectors.joining(", "));
    String hostAndPort = url.getRawAuthority().substring(url.getRawAuthority().indexOf('@') + 1);
    this.base = url.getScheme() + "://" + hostAndPort + url.getRawPath().replaceAll("/+$", "");
    this.userInfo = url.getUserInfo();
  }

  /**
   * This cluster's alerts that have not ended, silenced and inhibited ones too. One that names no
   * sender is from an earlier release, and counts if it has the labels.
   */
  List<AlertmanagerAlert> active() throws IOException, InterruptedException {
    String filters =
        matchers()
            .map(matcher -> "filter=" + URLEncoder.encode(matcher, UTF_8))
            .collect(Collectors.joining("&"));
    byte[] reply = send(request("alerts?" + filters).GET());
    return Arrays.stream(JSON.readValue(reply, AlertJson[].class))
        .map(AlertJson::toAlert)
        .filter(alert -> alert.annotations().getOrDefault(SENDER, sender).equals(sender))
        .toList();
  }

  /** When it says that it started, which is when it last forgot its alerts, if it says. */
  Optional<String> startedAt() throws InterruptedException {
    try {
      byte[] reply = send(request("status").GET());
      return Optional.ofNullable(JSON.readTree(reply).path("uptime").textValue());
    } catch (IOException unread) {
      // The requests that follow report an Alertmanager that is out of reach.
      return Optional.empty();
    }
  }

  /** Posts them in order, and returns false if they were no longer current before all were sent. */
  boolean post(List<AlertmanagerAlert> alerts, BooleanSupplier areCurrent)
      throws IOException, InterruptedException {
    for (int from = 0; from < alerts.size(); from += ALERTS_PER_REQUEST) {
      List<AlertJson> batch =
          alerts.stream()
              .skip(from)
              .limit(ALERTS_PER_REQUEST)
              .map(alert -> AlertJson.of(alert.annotated(SENDER, sender)))
              .toList();
      byte[] body = JSON.writeValueAsBytes(batch);
      if (!areCurrent.getAsBoolean() || !postUnlessExpired(body, areCurrent)) {
        return false;
      }
    }
    return true;
  }

  /**
   * A connection can take seconds to make, so the body is chosen only then. Its length has been
   * sent, so an empty list that is padded with spaces stands in for alerts that have expired.
   */
  private boolean postUnlessExpired(byte[] alerts, BooleanSupplier areCurrent)
      throws IOException, InterruptedException {
    AtomicBoolean wereCurrent = new AtomicBoolean();
    Flow.Publisher<ByteBuffer> body =
        connection -> {
          wereCurrent.set(areCurrent.getAsBoolean());
          byte[] chosen =
              wereCurrent.get() ? alerts : ("[]" + " ".repeat(alerts.length - 2)).getBytes(UTF_8);
          BodyPublishers.ofByteArray(chosen).subscribe(connection);
        };
    send(
        request("alerts")
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.fromPublisher(body, alerts.length)));
    return wereCurrent.get();
  }

  /**
   * The same, for when Alertmanager's own alerts cannot be read, and so nothing else shows which
   * are the most urgent. Those that were posted the longest ago come first.
   */
  boolean postInTurns(List<AlertmanagerAlert> alerts, BooleanSupplier areCurrent)
      throws IOException, InterruptedException {
    Map<Map<String, String>, Long> turns = LabelOrder.newMap();
    alerts.forEach(alert -> turns.put(alert.labels(), lastTurns.getOrDefault(alert.labels(), 0L)));
    lastTurns = turns;
    List<AlertmanagerAlert> queue = new ArrayList<>(alerts);
    queue.sort(Comparator.comparing(alert -> turns.getOrDefault(alert.labels(), 0L)));
    for (int from = 0; from < queue.size(); from += ALERTS_PER_REQUEST) {
      List<AlertmanagerAlert> batch =
          queue.subList(from, Math.min(queue.size(), from + ALERTS_PER_REQUEST));
      if (!post(batch, areCurrent)) {
        return false;
      }
      turn++;
      batch.forEach(alert -> turns.put(alert.labels(), turn));
    }
    return true;
  }

  /** Its URL, without the password. */
  @Override
  public String toString() {
    return base;
  }

  private Stream<String> matchers() {
    return labels.entrySet().stream().map(label -> label.getKey() + "=" + quote(label.getValue()));
  }

  private HttpRequest.Builder request(String resource) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + "/api/v2/" + resource));
    if (userInfo != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
    return request;
  }

  /** A request's own timeout would not cover a reply that stalls half way. */
  private byte[] send(HttpRequest.Builder request) throws IOException, InterruptedException {
    Future<HttpResponse<byte[]>> pending =
        http.sendAsync(request.build(), BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = pending.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() != 200) {
        throw new IOException(
            "it replied %d: %.300s"
                .formatted(response.statusCode(), new String(response.body(), UTF_8)));
      }
      return response.body();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("it did not reply in " + TIMEOUT.toSeconds() + " s", e);
    } finally {
      pending.cancel(true);
    }
  }

  private static String quote(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
