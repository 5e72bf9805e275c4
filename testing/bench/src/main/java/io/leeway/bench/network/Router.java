package io.leeway.bench.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.workload.Network;
import io.leeway.workload.files.Json;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A network namespace for each region, and the process that carries packets between them (see
 * router.c). The namespaces have no names and no route to the outside. The process ends when this
 * one does, however that ends, and each namespace goes with its last process. Any thread.
 */
public final class Router implements AutoCloseable {
  private static final String NEEDS =
      "a workload with a network.json needs Linux, root, /dev/net/tun, nsenter and a C compiler";

  private final List<String> regions;
  private final Process process;
  private final BufferedReader replies;
  private final BufferedWriter commands;
  private final List<Host> hosts = new ArrayList<>();

  /** Compiles the router in the folder, starts it, and sets up the links. */
  public Router(Network network, Path folder) throws IOException {
    regions = network.regions();
    process = new ProcessBuilder(compile(folder), String.valueOf(regions.size())).start();
    replies = process.inputReader(UTF_8);
    commands = process.outputWriter(UTF_8);
    for (int region = 0; region < regions.size(); region++) {
      hosts.add(new Host("198.18.0." + (region + 1), List.of("nsenter", "--net=" + reply())));
    }
    for (Network.Link link : network.links()) {
      setDirection(link.between().get(0), link.between().get(1), link);
      setDirection(link.between().get(1), link.between().get(0), link);
    }
  }

  public Host host(String region) {
    return hosts.get(indexOf(region));
  }

  /** Makes a TCP port of the region reachable on loopback, with no delay and through any cut. */
  public void forward(String region, int port) throws IOException {
    command("forward " + indexOf(region) + " " + port);
  }

  /** From its return, no packet passes between the region and any other. */
  public void cut(String region) throws IOException {
    command("cut " + indexOf(region));
  }

  public void heal(String region) throws IOException {
    command("heal " + indexOf(region));
  }

  /** What has been carried so far. */
  public RouterReport report() throws IOException {
    List<RouterReport.Direction> directions = new ArrayList<>();
    for (String from : regions) {
      for (String to : regions) {
        if (!from.equals(to)) {
          String counters = command("count " + indexOf(from) + " " + indexOf(to));
          directions.add(
              new RouterReport.Direction(
                  from, to, Json.parse(counters, RouterReport.Packets.class)));
        }
      }
    }
    Duration cpu = process.info().totalCpuDuration().orElse(Duration.ZERO);
    return new RouterReport(cpu.toMillis() / 1e3, directions);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Each direction has half the round trip, half the jitter, and all of the loss. */
  private void setDirection(String from, String to, Network.Link link) throws IOException {
    long delayUs = Math.round(link.roundTripMs() * 1_000 / 2);
    long jitterUs = Math.round(link.jitterMs() * 1_000 / 2);
    long lossPpm = Math.round(link.lossPercent() * 10_000);
    command(
        "link %s %s %s %s %s".formatted(indexOf(from), indexOf(to), delayUs, jitterUs, lossPpm));
  }

  private int indexOf(String region) {
    if (!regions.contains(region)) {
      throw new IllegalArgumentException("network.json has no region called " + region);
    }
    return regions.indexOf(region);
  }

  private synchronized String command(String line) throws IOException {
    commands.write(line + "\n");
    commands.flush();
    return reply();
  }

  private String reply() throws IOException {
    String line = replies.readLine();
    if (line == null) {
      String complaint = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
      throw new IOException("%s. The router ended: %s".formatted(NEEDS, complaint));
    }
    return line;
  }

  private static String compile(Path folder) throws IOException {
    Path source = Files.createDirectories(folder).resolve("router.c");
    try (InputStream text = Objects.requireNonNull(Router.class.getResourceAsStream("router.c"))) {
      Files.write(source, text.readAllBytes());
    }
    String program = folder.resolve("router").toString();
    runTool("nsenter", "--version");
    runTool("cc", "-O2", "-pthread", "-o", program, source.toString());
    return program;
  }

  private static void runTool(String... command) throws IOException {
    Process tool;
    try {
      tool = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new IOException("%s. %s".formatted(NEEDS, e.getMessage()), e);
    }
    String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
    if (tool.onExit().join().exitValue() != 0) {
      throw new IOException("%s. %s failed: %s".formatted(NEEDS, command[0], output));
    }
  }
}
