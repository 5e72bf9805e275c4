package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.bench.local.Ports;
import io.leeway.bench.local.Starvation;
import io.leeway.cli.Leeway;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three members of the catalog and seven coordinators start together, as after a power cut. */
class CrowdedStartIT {
  private static final Duration TEN_BEATS = Duration.ofSeconds(18);
  private static final int PORTS_OF_A_MEMBER = 4;

  private final Ports ports = new Ports();
  private final List<Process> processes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stopAll() throws InterruptedException {
    processes.forEach(Process::destroyForcibly);
    for (Process process : processes) {
      process.waitFor();
    }
  }

  /** A busy loop stands for the relays, agents and clients that share the core with them. */
  @Test
  @ExpectedToFail(
      value = "Bug 1141: each process needs seconds of a processor to start",
      withExceptions = AssertionError.class)
  void coordinatorsThatShareOneBusyCoreAreReadyWithinTenBeats()
      throws IOException, InterruptedException {
    String core = Starvation.of(Set.of(), 1).starvedCores().get(0).toString();
    start(List.of("taskset", "-c", core, "bash", "-c", "while ((SECONDS < 60)); do :; done"));
    long deadlineNs = System.nanoTime() + TEN_BEATS.toNanos();

    List<URI> unready = startCluster(core);
    while (!unready.isEmpty() && System.nanoTime() < deadlineNs) {
      Thread.sleep(200);
      unready.removeIf(CrowdedStartIT::isReady);
    }

    assertThat(unready).isEmpty();
  }

  /** Returns where each coordinator says whether it is ready. */
  private List<URI> startCluster(String core) throws IOException {
    List<String> members = addresses(3, PORTS_OF_A_MEMBER);
    String catalog = String.join(",", members);
    for (int id = 1; id <= members.size(); id++) {
      String data = "--data=" + folder.resolve("member" + id);
      startLeeway(core, "catalog", "--bootstrap", "--id=" + id, "--members=" + catalog, data);
    }
    List<URI> coordinators = new ArrayList<>();
    for (String http : addresses(7, 1)) {
      String id = "--id=c" + coordinators.size();
      String listen = "--listen=" + addresses(1, 1).get(0);
      startLeeway(core, "coordinator", id, listen, "--http=" + http, "--catalog=" + catalog);
      coordinators.add(URI.create("http://" + http + "/readyz"));
    }
    return coordinators;
  }

  private List<String> addresses(int count, int portsEach) throws IOException {
    List<InetSocketAddress> firsts = ports.blocks(count, portsEach);
    return firsts.stream().map(first -> first.getHostString() + ":" + first.getPort()).toList();
  }

  private void startLeeway(String core, String... arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of("taskset", "-c", core, java, "-Xmx256m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Leeway.class.getName()));
    command.addAll(List.of(arguments));
    start(command);
  }

  private void start(List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(processes.size() + ".log").toFile())
            .start());
  }

  private static boolean isReady(URI coordinator) {
    try {
      HttpURLConnection connection = (HttpURLConnection) coordinator.toURL().openConnection();
      connection.setReadTimeout(200);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notListeningYet) {
      return false;
    }
  }
}
