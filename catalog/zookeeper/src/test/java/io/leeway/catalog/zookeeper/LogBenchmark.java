package io.leeway.catalog.zookeeper;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the numbers in journal/catalog-log.md. Its argument is an empty folder. */
final class LogBenchmark {
  private static final int WRITERS = 4;
  private static final int ROUNDS = 2_000;
  private static final int REPEATS = 8;
  private static final Duration FAULT = Duration.ofSeconds(3);

  private LogBenchmark() {}

  public static void main(String[] args) throws Exception {
    try (Cluster cluster = new Cluster(MemberMain.Kind.GUARDED, Path.of(args[0]))) {
      cluster.awaitHealthy();
      String members =
          cluster.members().stream().map(MemberProcess::address).collect(Collectors.joining(","));
      measureStalls(cluster, members);
      cluster.awaitHealthy();
      measureLatency(members);
    }
  }

  private static void measureLatency(String members) {
    List<Client> clients = IntStream.range(0, WRITERS).mapToObj(i -> new Client(members)).toList();
    clients.forEach(Client::read);
    String padding = "x".repeat(1_000);
    measure("append", clients, (client, id) -> client.write(id + padding));
    measure("confirm", clients, (client, id) -> client.tryConfirm(Client.PATIENCE));
    clients.forEach(Client::close);
  }

  private interface Operation {
    void run(Client client, String id);
  }

  private static void measure(String name, List<Client> clients, Operation operation) {
    long startNs = System.nanoTime();
    double[] ms =
        clients.parallelStream()
            .flatMapToDouble(
                client ->
                    IntStream.range(0, ROUNDS)
                        .mapToDouble(i -> timeMs(() -> operation.run(client, client + "-" + i))))
            .sorted()
            .toArray();
    System.out.printf(
        "%s: %.0f a second, median %.1f ms, p99 %.1f ms, worst %.1f ms%n",
        name,
        ms.length * 1e9 / (System.nanoTime() - startNs),
        ms[ms.length / 2],
        ms[ms.length * 99 / 100],
        ms[ms.length - 1]);
  }

  private static void measureStalls(Cluster cluster, String members) throws Exception {
    try (Client client = new Client(members)) {
      for (String fault : List.of("kill leader", "pause leader", "kill other", "pause other")) {
        List<Long> stallsMs = new ArrayList<>();
        for (int i = 0; i < REPEATS; i++) {
          MemberProcess victim =
              cluster.awaitHealthy().get(fault.endsWith("leader") ? 0 : 1 + i % 2);
          slowestConfirmMs(client, Duration.ofSeconds(1));
          if (fault.startsWith("kill")) {
            victim.kill();
            stallsMs.add(slowestConfirmMs(client, FAULT));
            victim.start();
          } else {
            victim.pause();
            stallsMs.add(slowestConfirmMs(client, FAULT));
            victim.resume();
          }
        }
        System.out.println(fault + ": slowest confirm, ms " + stallsMs.stream().sorted().toList());
      }
    }
  }

  private static long slowestConfirmMs(Client client, Duration period) {
    double slowestMs = 0;
    for (long endNs = System.nanoTime() + period.toNanos(); System.nanoTime() < endNs; ) {
      slowestMs = Math.max(slowestMs, timeMs(() -> client.tryConfirm(Client.PATIENCE)));
    }
    return Math.round(slowestMs);
  }

  private static double timeMs(Runnable task) {
    long startNs = System.nanoTime();
    task.run();
    return (System.nanoTime() - startNs) / 1e6;
  }
}
