package io.leeway.daemon.input;

import io.leeway.agent.Rate;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * nginx's load, from its stub_status page, and its error rate, from its access log. They are one
 * input because the log of a dead nginx looks just like that of an idle one.
 */
public final class NginxInput implements Input {
  private static final String REQUESTS = "nginx_requests_per_second";
  private static final String CONNECTIONS = "nginx_connections";
  private static final String ERRORS = "error_rate";
  private static final int MAX_STATUS_CHARS = 1_000;
  private static final Pattern STATUS =
      Pattern.compile(
          "Active connections: (\\d+) +server accepts handled requests +\\d+ \\d+ (\\d+) ");
  private static final Pattern UNDER_WAY = Pattern.compile("(?:Reading|Writing): (\\d+)");

  private final List<?> settings;
  private final URI statusUrl;
  private final HttpPage statusPage;
  private final Rate requests;
  private final Rate recentRequests;
  private final @Nullable AccessLog log;
  private long ownRequests;

  public NginxInput(Endpoint status, @Nullable Path accessLog, Sampling sampling) {
    this.statusUrl = status.url();
    this.settings = Arrays.asList(status, accessLog, sampling);
    URI markedUrl = marked(statusUrl);
    this.statusPage = new HttpPage(status.at(markedUrl), "text/plain");
    this.requests = sampling.newRate();
    this.recentRequests = sampling.newRecentRate();
    this.log = accessLog == null ? null : new AccessLog(accessLog, markedUrl, sampling);
  }

  @Override
  public String name() {
    return "nginx";
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return log == null ? List.of(REQUESTS, CONNECTIONS) : List.of(REQUESTS, CONNECTIONS, ERRORS);
  }

  @Override
  public List<String> check() throws IOException {
    StringBuilder text = new StringBuilder();
    fetchStatus(text);
    parseStatus(text);
    return List.of();
  }

  @Override
  public void read(InputSample sample) throws IOException {
    StringBuilder text = new StringBuilder();
    TimeInterval when = sample.time(() -> fetchStatus(text));
    Matcher status = parseStatus(text);
    // nginx counts the agent's own requests and connection with the rest.
    ownRequests++;
    double served = Double.parseDouble(status.group(2)) - ownRequests;
    sample.putRate(REQUESTS, requests.update(when, Map.of("", served)));
    sample.put(CONNECTIONS, Double.parseDouble(status.group(1)) - 1);
    if (log != null) {
      boolean serving = recentRequests.update(sample.atUs(), served) > 0;
      double underWay =
          UNDER_WAY
              .matcher(text)
              .results()
              .mapToDouble(it -> Double.parseDouble(it.group(1)))
              .sum();
      sample.put(ERRORS, log.errorPercent(sample.atUs(), serving, served - (underWay - 1)));
    }
    if (requests.isReadTooSlowly()) {
      throw new IOException(InputSample.tooSlowFor(REQUESTS));
    }
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }

  /**
   * Adds a parameter that tells the agent's requests from clients' for the same path on another
   * port.
   */
  private static URI marked(URI url) {
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    String query = url.getRawQuery() == null ? "" : url.getRawQuery() + "&";
    return URI.create(
        url.getScheme() + "://" + url.getRawAuthority() + path + "?" + query + "leeway-agent");
  }

  private Matcher parseStatus(CharSequence text) throws IOException {
    Matcher status = STATUS.matcher(text);
    if (!status.lookingAt()) {
      throw new IOException(statusUrl + " is some other page: give its location 'stub_status;'");
    }
    return status;
  }

  private void fetchStatus(StringBuilder text) throws IOException {
    statusPage.fetch(
        line -> {
          if (text.length() < MAX_STATUS_CHARS) {
            text.append(line).append(' ');
          }
        });
  }
}
