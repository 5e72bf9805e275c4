package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.client.LatestAnswers.Held;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A client of a Leeway cluster.
 *
 * <pre>{@code
 * LeewayClient leeway = LeewayClient.builder(List.of(first, second, third)).build();
 * leeway.putQuery("eu", "sum(egress_mbps{region=\"eu-west\"}) within 1%");
 * leeway.watch(List.of("eu"), answer -> answer.usable().ifPresent(egress -> steer(egress.hi())));
 * }</pre>
 *
 * <p>It fails over between the coordinators by itself. Across all its reads and watches a query's
 * timestamps never go back, and an answer that has expired is given as unavailable.
 *
 * <p>Any thread may call. A request blocks until it is served, and otherwise throws {@link
 * LeewayException}. A write that returns is durable.
 */
public final class LeewayClient implements AutoCloseable {
  private static final int MAX_QUERIES_REMEMBERED = 200_000;

  record Pages(Map<String, Integer> open) {}

  record Queries(List<Query> queries) {}

  record Pending(List<PendingWrite> writes) {}

  record Metrics(List<Metric> metrics) {}

  record Deletion(long revision) {}

  record Begun(long sequence) {}

  record Names(List<String> data) {}

  record Retirement(long effectiveUs) {}

  private final LocalClock clock = new LocalClock();
  private final LatestAnswers latest = new LatestAnswers(MAX_QUERIES_REMEMBERED);
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final Coordinators coordinators;
  private final Transport transport;
  private final Requests requests;

  private LeewayClient(Coordinators coordinators, Transport transport, Duration timeout) {
    this.coordinators = coordinators;
    this.transport = transport;
    this.requests = new Requests(transport, coordinators, clock, timeout);
  }

  /**
   * Starts a client of these coordinators, such as {@code http://10.0.0.1:7400}. It prefers the
   * nearest, and of those that are about as near the first, so give clients different orders to
   * spread them.
   */
  public static Builder builder(List<URI> coordinators) {
    return new Builder(coordinators);
  }

  /** Registers a query, or replaces the one with this id. */
  public Query putQuery(String id, String query) {
    return requests.put(path("queries", id), Map.of("query", query), Query.class);
  }

  /** The same, with the labels and annotations that its alerts are to have in Alertmanager. */
  public Query putQuery(
      String id, String query, Map<String, String> labels, Map<String, String> annotations) {
    return requests.put(path("queries", id), definitionOf(query, labels, annotations), Query.class);
  }

  /**
   * Registers a query, or replaces its text. It keeps the labels that the query has, even if
   * someone else changes them at the same time.
   *
   * @param annotations gives those to keep, from those that the query has
   */
  public Query putQueryText(
      String id, String query, UnaryOperator<Map<String, String>> annotations) {
    return requests.update(
        () -> findQuery(id),
        (write, old) ->
            requests.put(
                write,
                path("queries", id),
                definitionOf(
                    query,
                    old.map(Query::labels).orElse(Map.of()),
                    annotations.apply(old.map(Query::annotations).orElse(Map.of()))),
                Query.class));
  }

  private Optional<Query> findQuery(String id) {
    try {
      return Optional.of(getQuery(id));
    } catch (LeewayException e) {
      if (e.kind() != LeewayException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Throws what {@link #putQuery} would as things stand, and changes nothing. */
  public void checkQuery(
      String id, String query, Map<String, String> labels, Map<String, String> annotations) {
    requests.post(
        path("queries", id) + "/check", definitionOf(query, labels, annotations), Object.class);
  }

  public Query getQuery(String id) {
    return requests.get(path("queries", id), Query.class).body();
  }

  public List<Query> listQueries() {
    return requests.get("/v1/queries", Queries.class).body().queries();
  }

  /** Returns the writes that are saved, and that a region which is cut off may answer without. */
  public List<PendingWrite> listPending() {
    return requests.getPatiently("/v1/pending", Pending.class).writes();
  }

  /** Returns how many pages are open, by the id of each alert that has any. */
  public Map<String, Integer> countOpenPages() {
    return requests.get("/v1/pages", Pages.class).body().open();
  }

  /** Deletes a query if it exists, and returns the revision from which it does not. */
  public long deleteQuery(String id) {
    return requests.delete(path("queries", id), Deletion.class).revision();
  }

  /**
   * Answers some PromQL once, which takes a few seconds the first time. It needs no bound, no
   * tolerance and no more than a read token.
   */
  public Asked ask(String promql) {
    Requests.Reply<Asked> reply = requests.ask("/v1/ask", Map.of("query", promql), Asked.class);
    Asked asked = reply.body();
    ServerTime time = new ServerTime(reply.time().sentUs(), asked.receivedUs());
    Answer answer = LatestAnswers.Held.of(asked.answer(), time).at(clock.nowUs()).answer();
    return new Asked(asked.question(), answer, asked.warnings(), asked.receivedUs());
  }

  /** Estimates what a query would cost, without registering it. */
  public Explanation explain(String query) {
    return requests.post("/v1/explain", Map.of("query", query), Explanation.class);
  }

  /** The query's latest answer. This costs the sources nothing. */
  public Answer answer(String id) {
    return read(id, "");
  }

  /** An answer for now and not for the last beat. This costs a message from each member. */
  public Answer freshAnswer(String id) {
    return read(id, "?fresh=true");
  }

  /**
   * The latest answer of the first coordinator that replies, even one that has lost the catalog.
   * This is for operators: such an answer is never bounded or usable.
   */
  public Answer staleAnswer(String id) {
    return read(id, "?stale=true");
  }

  /** All who are missing from the query's latest answer, which itself names only 100. */
  public MissingMembers listMissing(String id) {
    return requests.get(path("queries", id) + "/missing", MissingMembers.class).body();
  }

  /**
   * Returns the latest answers of a span, up to a limit of 10,000. It works without the catalog.
   *
   * @param labels all those of one group, or none for the whole query
   */
  public History history(
      String id,
      Map<String, String> labels,
      Instant from,
      Instant until,
      History.Resolution resolution,
      int limit) {
    StringBuilder path = new StringBuilder(path("queries", id) + "/history?stale=true&");
    labels.forEach((name, value) -> path.append("label=" + escape(name + "=" + value) + "&"));
    path.append("resolution=" + resolution.name().toLowerCase(Locale.ROOT) + "&");
    return requests.getPatiently(path + span(from, until, limit), History.class);
  }

  /** Returns the latest transitions of a span, up to a limit of 10,000. No ids means all. */
  public Transitions transitions(Collection<String> ids, Instant from, Instant until, int limit) {
    StringBuilder path = new StringBuilder("/v1/transitions?");
    ids.forEach(id -> path.append("query=" + escape(id) + "&"));
    return requests.getPatiently(path + span(from, until, limit), Transitions.class);
  }

  private static String span(Instant from, Instant until, int limit) {
    return "from_us=" + unixUs(from) + "&until_us=" + unixUs(until) + "&limit=" + limit;
  }

  /** Keeps to the times that the API takes, which have up to 18 digits. */
  private static long unixUs(Instant time) {
    long seconds = Math.min(time.getEpochSecond(), 999_999_999_999L);
    return seconds < 0 ? 0 : seconds * 1_000_000 + time.getNano() / 1_000;
  }

  /** Watches these queries, which need not exist yet. The set may be empty, and changed later. */
  public Watch watch(Collection<String> ids, WatchListener listener) {
    return start(WatchedQueries.of(ids), listener);
  }

  /** Watches every query, including those that are registered later. */
  public Watch watchAll(WatchListener listener) {
    return start(WatchedQueries.ALL, listener);
  }

  /** Begins a plan. No write of an earlier one, by any client, can be made after this returns. */
  public Plan beginPlan() {
    return new Plan(requests, requests.put("/v1/plan", Map.of(), Begun.class).sequence());
  }

  /** Returns the names of the metrics that are declared, or that a sample of the servers have. */
  public List<String> listMetricNames() {
    return requests.getOfFleet("/api/v1/label/__name__/values?recorded=false", Names.class).data();
  }

  public void putMetric(Metric metric) {
    requests.put(path("metrics", metric.name()), declarationOf(metric), Object.class);
  }

  /**
   * Declares a metric, or replaces its range and resolution. It keeps the unit that the metric has,
   * even if someone else changes that at the same time.
   */
  public Metric putMetricRange(String name, double min, double max, double resolution) {
    return requests.update(
        () -> listMetrics().stream().filter(old -> old.name().equals(name)).findAny(),
        (write, old) -> {
          Metric metric = new Metric(name, old.map(Metric::unit).orElse(""), min, max, resolution);
          requests.put(write, path("metrics", name), declarationOf(metric), Object.class);
          return metric;
        });
  }

  static Map<String, Object> declarationOf(Metric metric) {
    return Map.of(
        "unit",
        metric.unit(),
        "min",
        metric.min(),
        "max",
        metric.max(),
        "resolution",
        metric.resolution());
  }

  static Map<String, Object> definitionOf(
      String query, Map<String, String> labels, Map<String, String> annotations) {
    return Map.of("query", query, "labels", labels, "annotations", annotations);
  }

  /** Deletes a metric's declaration if there is one. It is refused while a query uses it. */
  public void deleteMetric(String name) {
    requests.delete(path("metrics", name), Deletion.class);
  }

  public List<Metric> listMetrics() {
    return requests.get("/v1/metrics", Metrics.class).body().metrics();
  }

  public SourcePage listSources(SourcePage.Filter filter) {
    String zone = filter.zone();
    String metric = filter.withoutMetric();
    String token = filter.joinToken();
    String path =
        "/v1/sources?limit="
            + filter.limit()
            + (filter.silentOnly() ? "&silent=true" : "")
            + (zone == null ? "" : "&zone=" + escape(zone))
            + (token == null ? "" : "&join_token=" + escape(token))
            + (metric == null ? "" : "&without_metric=" + escape(metric));
    return requests.get(path, SourcePage.class).body();
  }

  /**
   * Ends a source's enrolment, and returns the Unix microsecond from which that counts. The source
   * is then out of every query, unless the inventory lists it.
   */
  public long retireSource(String id) {
    return requests.delete(path("sources", id), Retirement.class).effectiveUs();
  }

  /** Has a source's agent give up its silent StatsD and OTLP senders, and the pages they hold. */
  public void forgetSenders(String id) {
    requests.delete(path("sources", id) + "/silent-senders", Object.class);
  }

  /** Maintenance, the inventory and automatic retirement. */
  public FleetClient fleet() {
    return new FleetClient(requests);
  }

  public Settings getSettings() {
    return requests.get("/v1/settings", Settings.class).body();
  }

  public void putSettings(Settings settings) {
    requests.put("/v1/settings", settings, Object.class);
  }

  /**
   * Changes some settings and returns them all. It loses no change that someone else makes at the
   * same time: the function is then called again, with the newer settings.
   */
  public Settings updateSettings(UnaryOperator<Settings> change) {
    return requests.update(
        this::getSettings,
        (write, old) -> {
          Settings changed = change.apply(old);
          requests.put(write, "/v1/settings", changed, Object.class);
          return changed;
        });
  }

  /** The queries, metrics, sources and settings as of one moment, as JSON. */
  public String backup() {
    return new String(
        requests.download("/v1/backup", BodyHandlers.ofByteArray()), StandardCharsets.UTF_8);
  }

  /** Writes the same to a file, which only its owner may read, and holds little of it in memory. */
  public void backup(Path file) throws IOException {
    try (Drafts drafts = new Drafts(file)) {
      drafts.keep(requests.download("/v1/backup", drafts));
    }
  }

  /** Loads a backup into a cluster that has no other queries. It is safe to repeat. */
  public Restored restore(String backup) {
    return requests.upload("/v1/backup", BodyPublishers.ofString(backup), Restored.class);
  }

  /** Does the same from a file, and holds little of it in memory. */
  public Restored restore(Path file) throws IOException {
    return requests.upload("/v1/backup", BodyPublishers.ofFile(file), Restored.class);
  }

  /** Writes the steps of windows to a file, and returns whether there are any. */
  public boolean backUpSteps(Path file) throws IOException {
    return StepFile.save(requests, file);
  }

  /** Gives such a file back. Do that before {@link #restore}, when the windows look for steps. */
  public void restoreSteps(Path file) throws IOException {
    StepFile.restore(requests, file);
  }

  /** Has a coordinator hand its zones to the others, so that it can be stopped unnoticed. */
  public void drain(String coordinator) {
    requests.put(path("coordinators", coordinator) + "/drain", Map.of(), Object.class);
  }

  /** Lets a drained coordinator own zones again. */
  public void undrain(String coordinator) {
    requests.delete(path("coordinators", coordinator) + "/drain", Object.class);
  }

  /** Removes from the catalog a coordinator that is gone for good. */
  public void forgetCoordinator(String coordinator) {
    requests.delete(path("coordinators", coordinator), Object.class);
  }

  /** Forgets a coordinator whose process has surely stopped, so that no write waits for it. */
  public void forgetStoppedCoordinator(String coordinator) {
    requests.delete(path("coordinators", coordinator) + "?force=true", Object.class);
  }

  /** Stops missing a relay that is gone for good, and will not be replaced. */
  public void forgetRelay(String zone, String id) {
    requests.delete("/v1/relays?zone=" + escape(zone) + "&id=" + escape(id), Object.class);
  }

  /** The cluster as a ready coordinator sees it or, if there is none, as another does. */
  public ClusterStatus status() {
    Requests.Reply<ClusterStatus> reply = requests.get("/v1/status", ClusterStatus.class);
    Set<URI> asked = new HashSet<>();
    while (!reply.body().ready() && asked.add(reply.coordinator())) {
      coordinators.failed(reply.coordinator());
      reply = requests.get("/v1/status", ClusterStatus.class);
    }
    return reply.body();
  }

  /** Closes this client's watches. */
  @Override
  public void close() {
    watches.forEach(Watch::close);
  }

  /** A first read must follow whatever was read elsewhere, and later ones are ordered here. */
  private Answer read(String id, String parameters) {
    String path = path("queries", id) + "/answer" + parameters;
    Requests.Reply<Answer> reply =
        latest.holds(id)
            ? requests.getUnordered(path, Answer.class)
            : requests.get(path, Answer.class);
    return latest.admit(Held.of(reply.body(), reply.time())).at(clock.nowUs()).answer();
  }

  private Watch start(WatchedQueries selection, WatchListener listener) {
    Watch watch =
        new Watch(selection, listener, transport, coordinators, latest, clock, watches::remove);
    watches.add(watch);
    watch.changed();
    return watch;
  }

  static String path(String collection, String id) {
    if (id.isEmpty() || id.equals(".") || id.equals("..")) {
      throw new IllegalArgumentException("'" + id + "' cannot be a name: use letters and digits");
    }
    return "/v1/" + collection + "/" + escape(id);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** The options of a client. None is required. */
  public static final class Builder {
    private final List<URI> coordinators;
    private Duration timeout = Duration.ofSeconds(10);
    private long probeIntervalUs = 10_000_000;
    private Supplier<String> token = () -> "";
    private @Nullable HttpClient http;
    private @Nullable ScheduledExecutorService scheduler;

    private Builder(List<URI> coordinators) {
      this.coordinators = List.copyOf(coordinators);
    }

    /** For tests, which cannot wait so long for a watch to move to a better coordinator. */
    Builder probeIntervalUs(long shorterUs) {
      probeIntervalUs = shorterUs;
      return this;
    }

    /** How long a request may take over all its attempts; 10 s by default. */
    public Builder timeout(Duration timeout) {
      if (timeout.isZero() || timeout.isNegative()) {
        throw new IllegalArgumentException("the timeout must be above zero");
      }
      this.timeout = timeout;
      return this;
    }

    /** The API token, which a cluster with security demands. */
    public Builder token(String secret) {
      return token(() -> secret);
    }

    /** A token that may be replaced while the client runs. It is asked for with each request. */
    public Builder token(Supplier<String> current) {
      this.token = current;
      return this;
    }

    /** Trusts the cluster's {@code ca.pem} alone. It takes the place of {@link #httpClient}. */
    public Builder authority(Path file) throws IOException {
      return httpClient(Transport.httpWith(TlsTrust.inAuthority(file)));
    }

    /**
     * For a proxy, or to share a {@link TlsTrust}. By default all the clients of a process share
     * one.
     */
    public Builder httpClient(HttpClient http) {
      this.http = http;
      return this;
    }

    /**
     * Where timers and listeners run. By default a listener never waits for a thread. In a pool of
     * your own, one that blocks may delay the withdrawals of other watches.
     */
    public Builder scheduler(ScheduledExecutorService scheduler) {
      this.scheduler = scheduler;
      return this;
    }

    public LeewayClient build() {
      Transport transport =
          new Transport(
              Objects.requireNonNullElseGet(http, Transport::sharedHttp),
              Objects.requireNonNullElseGet(scheduler, Transport::sharedScheduler),
              scheduler == null ? SpareThreads.orElse(Transport.sharedScheduler()) : scheduler,
              token);
      return new LeewayClient(
          new Coordinators(coordinators, transport.http(), probeIntervalUs), transport, timeout);
    }
  }
}
