package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.server.series.LabelOrder;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Posts alerts to one Alertmanager as Prometheus does: it tries every address of the name, follows
 * redirects, and takes any 2xx. Each post has a new connection, so one that fails was seldom sent.
 */
final class AlertmanagerClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** An address is given this long if the name has others. */
  private static final Duration TIMEOUT_PER_ADDRESS = Duration.ofSeconds(2);

  /** A post whose alerts are no longer current is given this long for its reply. */
  private static final Duration REPLY_GRACE = Duration.ofMillis(500);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final String ALERTS_PATH = "/api/v2/alerts";

  /**
   * Selects the alerts that have the label {@code query}, since Alertmanager may hold many more.
   */
  private static final String ONLY_PAGES =
      "?filter=" + URLEncoder.encode(AlertmanagerAlert.QUERY_LABEL + "=~\".+\"", UTF_8);

  private static final int MAX_REDIRECTS = 10;
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 307, 308);

  /** Only these replies can be about what a request holds. */
  private static final Set<Integer> OF_CONTENT = Set.of(400, 403, 406, 413, 422);

  private static final ObjectMapper JSON = new ObjectMapper();

  /** What became of a post. */
  enum Fate {
    TAKEN,
    REFUSED,
    /** It was refused for what it held, since an empty post was then taken. */
    REJECTED,
    UNSENT,
    /** It was sent, and may have been taken, or may be yet. */
    IN_DOUBT;

    boolean wasAnswered() {
      return this == TAKEN || this == REFUSED || this == REJECTED;
    }
  }

  interface Resolver {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  record Delivery(Fate fate, String problem, boolean mayBlameContent) {
    Delivery(Fate fate, String problem) {
      this(fate, problem, /* mayBlameContent= */ false);
    }
  }

  record AlertJson(
      Map<String, String> labels,
      Map<String, String> annotations,
      String startsAt,
      String endsAt,
      @JsonProperty("generatorURL") String link) {
    static AlertJson of(AlertmanagerAlert alert) {
      return new AlertJson(
          alert.labels(),
          alert.annotations(),
          alert.startsAt().toString(),
          alert.endsAt().toString(),
          alert.link());
    }
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record HeldJson(
      Map<String, String> labels,
      @Nullable Map<String, String> annotations,
      @Nullable String generatorURL,
      @Nullable String startsAt,
      String endsAt) {
    AlertmanagerAlert toAlert() {
      return new AlertmanagerAlert(
          new TreeMap<>(labels),
          new PageFacts.Facts(requireNonNullElse(annotations, Map.of()), Double.NaN),
          Map::of,
          requireNonNullElse(generatorURL, ""),
          Instant.parse(requireNonNullElse(startsAt, endsAt)),
          Instant.parse(endsAt));
    }
  }

  private record Response(int status, @Nullable String location, String body) {
    boolean isRedirect() {
      return REDIRECTS.contains(status) && location != null;
    }
  }

  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setWorkerPoolSize(1)
              .setInternalBlockingPoolSize(1)
              .setUseDaemonThread(true)
              .setFileSystemOptions(
                  new FileSystemOptions()
                      .setClassPathResolvingEnabled(false)
                      .setFileCachingEnabled(false)));
  private final HttpClient toNames = newClient(true);
  private final HttpClient toAddresses = newClient(false);
  private final Resolver resolver;
  private final String base;
  private final String userInfo;

  /** The address that last took a connection, which is tried first. */
  private volatile @Nullable InetAddress lastReached;

  /**
   * Whether a post has been called back, and none has had a prompt reply since. The next is then
   * waited for, since a slow proxy may drop a request whose client has gone, and no page would ever
   * get through it.
   */
  private boolean isSlow;

  AlertmanagerClient(URI url) {
    this(url, InetAddress::getAllByName);
  }

  AlertmanagerClient(URI url, Resolver resolver) {
    this.resolver = resolver;
    String authority = url.getRawAuthority();
    int at = authority.lastIndexOf('@');
    this.base = nameOf(url);
    this.userInfo =
        URLDecoder.decode(authority.substring(0, Math.max(0, at)).replace("+", "%2B"), UTF_8);
  }

  /** Returns a URL without its password. */
  static String nameOf(URI url) {
    String authority = url.getRawAuthority();
    return url.getScheme()
        + "://"
        + authority.substring(authority.lastIndexOf('@') + 1)
        + url.getRawPath().replaceAll("/+$", "");
  }

  /**
   * Sends nothing unless the alerts are current once it has connected, and calls the post back if
   * they expire on the way.
   */
  Delivery post(List<AlertmanagerAlert> alerts, BooleanSupplier areCurrent)
      throws InterruptedException {
    Fate onFailure = Fate.UNSENT;
    try {
      Buffer body =
          Buffer.buffer(JSON.writeValueAsBytes(alerts.stream().map(AlertJson::of).toList()));
      URL first = URI.create(base + ALERTS_PATH).toURL();
      URL url = first;
      for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
        onFailure = Fate.UNSENT;
        HttpClientRequest request = connect(HttpMethod.POST, url);
        try {
          if (!areCurrent.getAsBoolean()) {
            return new Delivery(Fate.UNSENT, "it took too long to connect");
          }
          if (mayHavePassword(url, first)) {
            authorize(request);
          }
          onFailure = Fate.IN_DOUBT;
          long sentNs = System.nanoTime();
          Future<Response> reply = exchange(request, body);
          if (!awaitWhileCurrent(reply, request, areCurrent)) {
            return new Delivery(Fate.IN_DOUBT, "it did not reply in time");
          }
          Response response = await(reply);
          if (!response.isRedirect()) {
            isSlow &= alerts.isEmpty() || System.nanoTime() - sentNs > REPLY_GRACE.toNanos();
            return deliveryBy(response);
          }
          url = new URL(url, response.location);
        } finally {
          abort(request);
        }
      }
      return new Delivery(Fate.REFUSED, "it redirects too often");
    } catch (IOException e) {
      return new Delivery(onFailure, requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  /** Returns when each alert that Alertmanager holds will lapse, by its labels. */
  Map<Map<String, String>, Instant> readLapses() throws IOException, InterruptedException {
    Map<Map<String, String>, Instant> lapses = LabelOrder.newMap();
    readAlerts().forEach(held -> lapses.put(held.labels(), held.endsAt()));
    return lapses;
  }

  List<AlertmanagerAlert> readAlerts() throws IOException, InterruptedException {
    Response response = get(URI.create(base + ALERTS_PATH + ONLY_PAGES).toURL());
    if (response.status != 200) {
      throw new IOException(deliveryBy(response).problem());
    }
    return Arrays.stream(JSON.readValue(response.body, HeldJson[].class))
        .map(HeldJson::toAlert)
        .toList();
  }

  private Response get(URL first) throws IOException, InterruptedException {
    URL url = first;
    for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
      HttpClientRequest request = connect(HttpMethod.GET, url);
      try {
        if (mayHavePassword(url, first)) {
          authorize(request);
        }
        Response response = await(exchange(request, Buffer.buffer()));
        if (!response.isRedirect()) {
          return response;
        }
        url = new URL(url, response.location);
      } finally {
        abort(request);
      }
    }
    throw new IOException("it redirects too often");
  }

  @Override
  public void close() {
    vertx.close();
  }

  /** Returns its URL, without the password. */
  @Override
  public String toString() {
    return base;
  }

  private HttpClient newClient(boolean namesTheServer) {
    return vertx.createHttpClient(
        new HttpClientOptions()
            .setKeepAlive(false)
            .setSoLinger(0)
            .setForceSni(namesTheServer)
            .setMaxHeaderSize(1 << 16)
            .setConnectTimeout((int) TIMEOUT.toMillis()));
  }

  private void authorize(HttpClientRequest request) {
    if (!userInfo.isEmpty()) {
      request.putHeader(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
  }

  private static boolean mayHavePassword(URL url, URL configured) {
    return url.getHost().equalsIgnoreCase(configured.getHost())
        && (url.getProtocol().equals(configured.getProtocol())
            || url.getProtocol().equals("https"));
  }

  /** A proxy that reports an error of the server's may have passed the request on. */
  private static Delivery deliveryBy(Response response) {
    Fate fate =
        switch (response.status / 100) {
          case 2 -> Fate.TAKEN;
          case 5 -> Fate.IN_DOUBT;
          default -> Fate.REFUSED;
        };
    return new Delivery(
        fate,
        "it replied %d: %.300s".formatted(response.status, response.body).strip(),
        OF_CONTENT.contains(response.status));
  }

  /** The host is found as by any Java program: through the JDK's proxy, or by its resolver. */
  private HttpClientRequest connect(HttpMethod method, URL url)
      throws IOException, InterruptedException {
    HttpClient http = url.getHost().matches("\\[.*|[0-9.]+") ? toAddresses : toNames;
    RequestOptions options = new RequestOptions().setMethod(method).setAbsoluteURI(url);
    URI uri = URI.create(url.toString());
    Proxy proxy = ProxySelector.getDefault().select(uri).get(0);
    if (proxy.type() == Proxy.Type.HTTP && proxy.address() instanceof InetSocketAddress address) {
      options.setProxyOptions(
          new ProxyOptions().setHost(address.getHostString()).setPort(address.getPort()));
      return await(http.request(options.setConnectTimeout(TIMEOUT.toMillis())));
    }
    List<InetAddress> addresses = new ArrayList<>(List.of(resolver.addressesOf(url.getHost())));
    InetAddress likeliest = lastReached;
    addresses.sort(Comparator.comparing(address -> !address.equals(likeliest)));
    options.setConnectTimeout((addresses.size() == 1 ? TIMEOUT : TIMEOUT_PER_ADDRESS).toMillis());
    IOException failure = new UnknownHostException(url.getHost());
    for (InetAddress address : addresses) {
      String literal =
          address instanceof Inet6Address
              ? "[" + address.getHostAddress() + "]"
              : address.getHostAddress();
      try {
        HttpClientRequest request =
            await(
                http.request(
                    new RequestOptions(options)
                        .setServer(SocketAddress.inetSocketAddress(options.getPort(), literal))));
        lastReached = address;
        return request;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /**
   * Returns whether the exchange is over. A partition is not waited out, since the kernel would
   * deliver the post when it healed.
   */
  private boolean awaitWhileCurrent(
      Future<?> reply, HttpClientRequest request, BooleanSupplier areCurrent)
      throws InterruptedException {
    CountDownLatch over = new CountDownLatch(1);
    reply.onComplete(result -> over.countDown());
    long sentNs = System.nanoTime();
    while (System.nanoTime() - sentNs < TIMEOUT.toNanos()) {
      boolean hasExpired = !areCurrent.getAsBoolean();
      if (over.await((hasExpired ? REPLY_GRACE : LOOK_INTERVAL).toNanos(), TimeUnit.NANOSECONDS)) {
        return true;
      } else if (hasExpired && !(isSlow && takesAnotherConnection(request))) {
        isSlow = true;
        break;
      }
    }
    return reply.isComplete();
  }

  /** A peer that is only slow takes one, and a peer behind a partition does not. */
  private static boolean takesAnotherConnection(HttpClientRequest request) {
    var peer = ((ConnectionBase) request.connection()).channel().remoteAddress();
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      if (peer != null) {
        probe.connect(peer, (int) PROBE_TIMEOUT.toMillis());
      }
      return probe.isConnected();
    } catch (IOException outOfReach) {
      return false;
    }
  }

  private static Future<Response> exchange(HttpClientRequest request, Buffer body) {
    Future<Response> reply =
        request
            .response()
            .compose(
                response ->
                    response
                        .body()
                        .map(
                            text ->
                                new Response(
                                    response.statusCode(),
                                    response.getHeader("Location"),
                                    text.toString(UTF_8))));
    request.exceptionHandler(reportedByTheReply -> {});
    request.putHeader("Content-Type", "application/json").end(body);
    return reply;
  }

  /**
   * Resets the connection, since after an ordinary close the kernel goes on sending what has not
   * arrived, for minutes. Netty's first context closes at once, and the others would flush first.
   */
  private static void abort(HttpClientRequest request) {
    var first = ((ConnectionBase) request.connection()).channel().pipeline().firstContext();
    if (first != null) {
      first.close().awaitUninterruptibly(TIMEOUT.toMillis());
    }
  }

  private static <T> T await(Future<T> pending) throws IOException, InterruptedException {
    try {
      return pending
          .toCompletionStage()
          .toCompletableFuture()
          .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("it did not reply in " + TIMEOUT.toSeconds() + " s", e);
    }
  }
}
