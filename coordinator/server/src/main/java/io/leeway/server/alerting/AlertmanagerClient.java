package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactory.Feature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.server.series.LabelOrder;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of Alertmanager's API, version 2, that Leeway needs. */
final class AlertmanagerClient implements AutoCloseable {
  private static final int ALERTS_PER_REQUEST = 200;

  /** A post is called back if it has no reply this long after its answers have expired. */
  private static final Duration REPLY_GRACE = Duration.ofMillis(500);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);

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
      String endsAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String generatorURL) {
    static AlertJson of(AlertmanagerAlert alert) {
      return new AlertJson(
          alert.labels(),
          alert.annotations(),
          alert.startsAt().toString(),
          alert.endsAt().toString(),
          null);
    }

    /** Prometheus links each of its alerts to its rule, and no release of Leeway has done so. */
    boolean isOfAnotherProgram() {
      return generatorURL != null && !generatorURL.isEmpty();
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

  private final HttpConnector http;
  private final String base;
  private final Map<String, String> labels;
  private final String sender;

  /** By its labels, the number of the request in which {@link #postInTurns} last sent an alert. */
  private Map<Map<String, String>, Long> lastTurns = LabelOrder.newMap();

  private long turn;

  /**
   * Whether the last post had no reply in time. The next is then waited for, since a slow proxy may
   * drop a request whose client has gone, and no page would ever get through it.
   */
  private boolean isSlow;

  /** Takes the labels that this cluster adds to every alert. */
  AlertmanagerClient(URI url, Map<String, String> labels) {
    this.labels = new TreeMap<>(labels);
    this.sender = matchers().collect(Collectors.joining(", "));
    String hostAndPort = url.getRawAuthority().substring(url.getRawAuthority().indexOf('@') + 1);
    this.base = url.getScheme() + "://" + hostAndPort + url.getRawPath().replaceAll("/+$", "");
    this.http = new HttpConnector(url);
  }

  /**
   * This cluster's alerts that have not ended, silenced and inhibited ones too. One that names no
   * sender is from an earlier release, and counts if it has the labels, unless another program
   * shows that it sent it.
   */
  List<AlertmanagerAlert> active() throws IOException, InterruptedException {
    String filters =
        matchers()
            .map(matcher -> "filter=" + URLEncoder.encode(matcher, UTF_8))
            .collect(Collectors.joining("&"));
    byte[] reply = get("alerts?" + filters);
    return Arrays.stream(JSON.readValue(reply, AlertJson[].class))
        .filter(alert -> !alert.isOfAnotherProgram())
        .map(AlertJson::toAlert)
        .filter(alert -> alert.annotations().getOrDefault(SENDER, sender).equals(sender))
        .toList();
  }

  /** When it says that it started, which is when it last forgot its alerts, if it says. */
  Optional<String> startedAt() throws InterruptedException {
    try {
      byte[] reply = get("status");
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
   * A connection can take seconds to make, so the body is chosen only then, and an empty list
   * stands in for alerts that have expired. A post that a partition holds up is called back.
   */
  private boolean postUnlessExpired(byte[] alerts, BooleanSupplier areCurrent)
      throws IOException, InterruptedException {
    try (HttpConnector.Exchange post = http.open(HttpMethod.POST, urlOf("alerts"))) {
      boolean wereCurrent = areCurrent.getAsBoolean();
      post.sendJson(wereCurrent ? alerts : "[]".getBytes(UTF_8));
      boolean wasSlow = isSlow;
      isSlow = !isOverInTime(post, areCurrent);
      if (isSlow && !(wasSlow && isOverWhileInReach(post))) {
        return false;
      }
      post.reply();
      return wereCurrent;
    }
  }

  /** A partition is not waited out, since the kernel would deliver the post when it healed. */
  private static boolean isOverWhileInReach(HttpConnector.Exchange post)
      throws InterruptedException {
    while (post.isPeerInReach(PROBE_TIMEOUT)) {
      if (post.isOverWithin(REPLY_GRACE)) {
        return true;
      }
    }
    return post.isOverWithin(Duration.ZERO);
  }

  private static boolean isOverInTime(HttpConnector.Exchange post, BooleanSupplier areCurrent)
      throws InterruptedException {
    while (areCurrent.getAsBoolean()) {
      if (post.isOverWithin(LOOK_INTERVAL)) {
        return true;
      }
    }
    return post.isOverWithin(REPLY_GRACE);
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

  @Override
  public void close() {
    http.close();
  }

  /** Its URL, without the password. */
  @Override
  public String toString() {
    return base;
  }

  private Stream<String> matchers() {
    return labels.entrySet().stream().map(label -> label.getKey() + "=" + quote(label.getValue()));
  }

  private URI urlOf(String resource) {
    return URI.create(base + "/api/v2/" + resource);
  }

  private byte[] get(String resource) throws IOException, InterruptedException {
    try (HttpConnector.Exchange get = http.open(HttpMethod.GET, urlOf(resource))) {
      get.send();
      return get.reply();
    }
  }

  private static String quote(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
