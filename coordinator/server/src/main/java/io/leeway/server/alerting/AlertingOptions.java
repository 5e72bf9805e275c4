package io.leeway.server.alerting;

import io.leeway.model.query.Metadata;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where and how a coordinator sends alerts. Every coordinator of a cluster should have the same.
 *
 * @param alertmanagers their base URLs, which may hold a user and a password. Each gets every alert
 * @param labels added to every alert. They tell this cluster's alerts from all others
 * @param unknownAfter how long beyond its {@code for} an alert may be unknown before that is an
 *     alert too
 * @param consoleUrl where people reach the console, or empty for the coordinator's own address
 */
public record AlertingOptions(
    List<URI> alertmanagers, Map<String, String> labels, Duration unknownAfter, String consoleUrl) {
  public static final Map<String, String> DEFAULT_LABELS = Map.of("monitor", "leeway");
  public static final AlertingOptions NONE =
      new AlertingOptions(List.of(), DEFAULT_LABELS, Duration.ZERO);

  public AlertingOptions {
    labels = Metadata.of(labels.isEmpty() ? DEFAULT_LABELS : labels, Map.of()).labels();
    if (!consoleUrl.matches("|https?://[^/\\s]\\S*")) {
      throw new IllegalArgumentException("give the console's URL, such as https://leeway:7400");
    }
    for (URI url : alertmanagers) {
      if (url.getRawAuthority() == null
          || url.toString().replace(url.getRawAuthority(), "").contains("@")
          || !Set.of("http", "https").contains("" + url.getScheme())) {
        throw badUrl();
      }
    }
  }

  public AlertingOptions(
      List<URI> alertmanagers, Map<String, String> labels, Duration unknownAfter) {
    this(alertmanagers, labels, unknownAfter, "");
  }

  /** Reads an Alertmanager's URL. A refusal does not quote it, since it may hold a password. */
  public static URI parseUrl(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException quotesTheText) {
      throw badUrl();
    }
  }

  private static IllegalArgumentException badUrl() {
    return new IllegalArgumentException(
        "give an Alertmanager's URL, such as http://am:9093, and percent-encode its password if it has one");
  }
}
