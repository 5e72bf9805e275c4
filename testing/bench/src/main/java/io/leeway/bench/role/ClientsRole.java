package io.leeway.bench.role;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.Timeline;
import io.leeway.client.LeewayClient;
import io.leeway.workload.Workload;
import io.leeway.workload.ZoneSites;
import io.leeway.workload.files.Json;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Plays the 400 clients: puts and deletes the queries, watches them, and records all that comes.
 *
 * @param share which of the clients this process plays
 * @param timeListen where to tell the time to shards of the fleet on other machines, if any
 * @param putsAtStart whether the first puts wait for the first step, and not only for the fleet
 */
public record ClientsRole(
    Workload workload,
    ZoneSites sites,
    Timeline timeline,
    List<URI> coordinators,
    Share share,
    Secrets secrets,
    @Nullable InetSocketAddress timeListen,
    boolean putsAtStart,
    Parts parts) {
  /** The coordinators put such queries themselves, to name the servers behind an alert. */
  private static final String RANKING_PREFIX = "servers-of:";

  /** The clients are dealt in turn over {@code count} processes, and this is one of those. */
  public record Share(int index, int count) {
    public Share {
      if (index < 0 || index >= count || count > Workload.CLIENTS) {
        throw new IllegalArgumentException("N processes of clients are numbered from 0 to N-1");
      }
    }

    boolean holds(int client) {
      return client % count == index;
    }
  }

  /** How long a client keeps retrying an operation. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Answers are recorded a little past the end, so that the end itself is fully covered. */
  private static final long LINGER_US = 500_000;

  private static final int CORES_PER_SOCKET_THREAD = 4;

  /** Blocks until the end of the run. */
  public void run() throws IOException, InterruptedException {
    if (timeListen == null) {
      play();
      return;
    }
    try (DatagramSocket socket = new DatagramSocket(timeListen)) {
      Background.run("time", () -> ClockComparison.tellTime(socket));
      play();
    }
  }

  private void play() throws IOException, InterruptedException {
    RecordFolder part = parts.create(Parts.Role.CLIENTS, String.valueOf(share.index()));
    Json.write(
        part.path().resolve(ClientsPart.HEADING),
        new ClientsPart.Heading(timeline.startUs(), Timeline.nowUs(), share));
    Map<Integer, LeewayClient> clients = clients();
    LeewayClient first = Objects.requireNonNull(clients.get(share.index()));
    Map<String, Integer> clientByQuery = workload.clientByQuery();
    Recorder recorder = new Recorder(workload, sites);
    Retirements retirements = new Retirements(workload.fleet(), timeline, first, share);
    try (Background<?> writing =
            Background.run("recorder", () -> recorder.write(part, timeline.endUs() + LINGER_US));
        Background<?> retiring = Background.run("retirements", () -> retirements.sendAll(part))) {
      Setup setup = new Setup(first, workload, timeline.endUs());
      setup.declareMetrics();
      Map<Integer, List<String>> idsByClient =
          clientByQuery.keySet().stream().collect(Collectors.groupingBy(clientByQuery::get));
      clients.forEach(
          (number, client) -> {
            if (idsByClient.containsKey(number)) {
              client.watch(idsByClient.get(number), recorder.listenerFor(number));
            }
          });
      setup.awaitFleet(timeline);
      LoggerFactory.getLogger(ClientsRole.class).info("The fleet has enrolled");
      if (putsAtStart) {
        Timeline.sleepUntil(timeline.startUs());
      }
      new Operator(workload, timeline, clients, socketThreads()).sendAll(part);
      retiring.await();
      writing.await();
    } finally {
      clients.values().forEach(LeewayClient::close);
    }
    // Only its own writes are known to be over. A query that nobody put is listed by the first.
    part.catalog()
        .write(
            first.listQueries().stream()
                .filter(query -> share.holds(clientByQuery.getOrDefault(query.id(), 0)))
                .filter(query -> !query.id().startsWith(RANKING_PREFIX))
                .map(query -> new CatalogRow(query.id(), query.revision()))
                .toList());
    part.writeRun(new Run(timeline.startUs(), timeline.endUs(), 0));
  }

  /** Real clients do not queue behind each other, so these share several socket threads. */
  private Map<Integer, LeewayClient> clients() {
    int threads = socketThreads();
    List<HttpClient> transports = Stream.generate(secrets::newHttpClient).limit(threads).toList();
    return IntStream.range(0, Workload.CLIENTS)
        .filter(share::holds)
        .boxed()
        .collect(
            Collectors.toMap(
                client -> client,
                client ->
                    secrets
                        .client(
                            preferencesOf(client),
                            transports.get(client * threads / Workload.CLIENTS))
                        .timeout(PATIENCE)
                        .build()));
  }

  private static int socketThreads() {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_SOCKET_THREAD);
  }

  /** Clients are spread evenly over the coordinators, and so are their second choices. */
  private List<URI> preferencesOf(int client) {
    List<URI> order = new ArrayList<>(coordinators);
    Collections.rotate(order, -client);
    Collections.rotate(order.subList(1, order.size()), client / order.size());
    return order;
  }
}
