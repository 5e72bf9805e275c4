package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.leeway.client.TlsTrust;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Holds a valid read token and a valid write token, and does its worst with them. */
final class HostileClient {
  private static final int CONNECTIONS = 32;

  /** Only those for {@code /v1/queries/ID} that are not a GET use the write token. */
  record Request(String method, String path, String body) {
    boolean writes() {
      return !method.equals("GET") && path.startsWith("/v1/queries/");
    }
  }

  /** So many requests, each made from its number. */
  record Attack(String name, int requests, IntFunction<Request> request) {}

  static final List<Attack> ATTACKS =
      List.of(
          new Attack(
              "explain with made-up labels",
              24,
              n -> explain("sum(load" + madeUpLabels(n) + ") within 1")),
          new Attack(
              "refused puts with made-up labels",
              300,
              n ->
                  put("refused-" + n, "sum(load" + madeUpLabels(1_000 + n) + ") by (id) within 1")),
          new Attack(
              "explain with ever new sets of members",
              24,
              n -> explain("sum(load{id!=\"idle-" + n + "\"}) within 1")),
          new Attack(
              "puts with ever new sets of members",
              2_000,
              n -> put("changing", "sum(load{id!=\"idle-" + n + "\"}) within 1")),
          new Attack(
              "explain with costly patterns",
              32,
              n -> explain("sum(load{id=~\"(.*){60}" + n + "\"}) by (id) within 1")),
          new Attack(
              "puts with costly patterns",
              8,
              n -> put("changing", "sum(load{id=~\"(.*){60}" + n + "\"}) within 1")),
          new Attack("explain with Unicode classes", 32, n -> explain(withUnicodeClasses())),
          new Attack(
              "puts with Unicode classes", 32, n -> put("refused-" + n, withUnicodeClasses())),
          new Attack(
              "deep nests",
              32,
              n -> put("refused-" + n, "absent_over_time(".repeat(96) + "load" + ")".repeat(96))),
          new Attack(
              "watches of ids with one hash code",
              4,
              n -> new Request("POST", "/v1/watch", collidingIds())),
          new Attack(
              "bodies of many small objects",
              8,
              n -> new Request("POST", "/v1/watch", "[" + "{},".repeat(2_000_000) + "{}]")),
          new Attack("fresh reads", 64, n -> get("/v1/queries/changing/answer?fresh=true")),
          new Attack(
              "listings",
              200,
              n ->
                  get(
                      List.of(
                              "/v1/backup",
                              "/v1/sources?limit=999999999999999999",
                              "/v1/queries",
                              "/v1/queries/changing/filters",
                              "/metrics/queries")
                          .get(n % 5))),
          new Attack(
              "many selectors of series",
              64,
              n ->
                  new Request(
                      "POST", "/api/v1/series", "match[]={query=~'(.*){60}x'}&".repeat(1_000))),
          new Attack(
              "numbers at the edge",
              6,
              n ->
                  List.of(
                          get(
                              "/v1/queries/changing/history?from_us=999999999999999999&limit=999999999999999999"),
                          get(
                              "/api/v1/query_range?query=leeway_query_lo&start=0&end=99999999999&step=999999d"),
                          get(
                              "/api/v1/query?query=leeway_query_lo&time=%2B999999999-01-01T00:00:00Z"),
                          new Request("POST", "/v1/watch", "{\"after_us\": 1e999999999}"),
                          explain("sum(load) within 1e999999999%"),
                          explain("sum(load) > 1e308 within 1e308% every 1e-999999999s"))
                      .get(n)));

  static final Attack LONG_REFUSED_PUTS =
      new Attack(
          "long puts that are refused",
          25_000,
          n ->
              put(
                  "refused-" + n,
                  "sum(undeclared{site=\"" + "x".repeat(16_000) + n + "\"}) within 1"));

  /** Each is legal, and has a thousand groups. */
  static final Attack COSTLY_QUERIES =
      new Attack(
          "more groups than fit",
          312,
          n -> put("groups-" + n, "count(load{id=~\"idle-1...\"} > " + n + ") by (id) within 0"));

  private final HttpClient http;
  private final URI coordinator;
  private final String readToken;
  private final String writeToken;
  private volatile String sequence = "0";

  HostileClient(SecureCluster cluster, String readToken, String writeToken) throws IOException {
    this.http =
        HttpClient.newBuilder()
            .sslContext(TlsTrust.inAuthority(cluster.keys.authorityCertificate()))
            .build();
    this.coordinator = cluster.coordinator.httpAddress();
    this.readToken = readToken;
    this.writeToken = writeToken;
  }

  /** Returns the statuses of the replies. */
  Set<Integer> run(Attack attack) throws Exception {
    Set<Integer> statuses = ConcurrentHashMap.newKeySet();
    List<Callable<Boolean>> requests = new ArrayList<>();
    for (int n = 0; n < attack.requests(); n++) {
      int number = n;
      requests.add(() -> statuses.add(send(attack.request().apply(number))));
    }
    ExecutorService senders = Executors.newFixedThreadPool(CONNECTIONS);
    try {
      for (Future<Boolean> sent : senders.invokeAll(requests)) {
        sent.get();
      }
    } finally {
      senders.shutdownNow();
    }
    return statuses;
  }

  /** Of all clients, as the coordinator counts them. */
  int openWatches() throws IOException, InterruptedException {
    String scrape = http.send(build(get("/metrics")), BodyHandlers.ofString()).body();
    String line =
        scrape.lines().filter(each -> each.startsWith("leeway_watches ")).findFirst().orElseThrow();
    return (int) Double.parseDouble(line.substring(line.indexOf(' ')));
  }

  private HttpRequest build(Request request) {
    return HttpRequest.newBuilder(coordinator.resolve(request.path()))
        .header("Authorization", "Bearer " + (request.writes() ? writeToken : readToken))
        .header("Leeway-After-Sequence", sequence)
        .method(request.method(), BodyPublishers.ofString(request.body()))
        .build();
  }

  /** Sends a stale write again, so that each one that can be made is. */
  private int send(Request request) throws IOException, InterruptedException {
    HttpResponse<InputStream> response = http.send(build(request), BodyHandlers.ofInputStream());
    response.headers().firstValue("Leeway-Sequence").ifPresent(told -> sequence = told);
    try (InputStream body = response.body()) {
      if (response.statusCode() == 503
          && new String(body.readAllBytes(), UTF_8).contains("stale_write")) {
        return send(request);
      } else if (!request.path().equals("/v1/watch")) {
        body.transferTo(OutputStream.nullOutputStream());
      }
    }
    return response.statusCode();
  }

  private static Request get(String path) {
    return new Request("GET", path, "");
  }

  private static Request explain(String query) {
    return new Request("POST", "/v1/explain", bodyOf(query));
  }

  private static Request put(String id, String query) {
    return new Request("PUT", "/v1/queries/" + id, bodyOf(query));
  }

  private static String bodyOf(String query) {
    return Http.JSON.valueToTree(Map.of("query", query)).toString();
  }

  private static String withUnicodeClasses() {
    String selector =
        IntStream.range(0, 16)
            .mapToObj(n -> "site!~`(?i)" + "\\PL|".repeat(97) + n + "`")
            .collect(joining(",", "{", "}"));
    return "sum(load" + selector + ") + max(load" + selector + ") within 1";
  }

  private static String madeUpLabels(int n) {
    return IntStream.range(0, 15)
        .mapToObj(i -> "made_up_" + n + "_" + i + "=\"\"")
        .collect(joining(",", "{", "}"));
  }

  /** "Aa" and "BB" have the same hash code, and so have all strings of equally many of them. */
  private static String collidingIds() {
    int bits = 17;
    return IntStream.range(1 << bits, 2 << bits)
        .mapToObj(n -> Integer.toBinaryString(n).replace("0", "Aa").replace("1", "BB"))
        .collect(joining("\",\"", "{\"queries\": [\"", "\"]}"));
  }
}
