package io.leeway.bench.local;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Confines some processes to a few cores, which they share with one busy loop for each core. Every
 * other process gets the remaining cores, so that the simulated fleet and the clients are not
 * starved too.
 *
 * @param names of the starved processes, as their logs are named
 */
public record Starvation(Set<String> names, List<Integer> starvedCores, List<Integer> otherCores) {
  public static final Starvation NONE = new Starvation(Set.of(), List.of(), List.of());

  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED_CORES = "Cpus_allowed_list:";

  /** Starves them on so many of the cores that this process may use. */
  public static Starvation of(Set<String> names, int cores) throws IOException {
    if (!Files.exists(STATUS)) {
      throw new IllegalArgumentException("starving a process needs Linux and taskset");
    }
    String line =
        Files.readAllLines(STATUS).stream()
            .filter(one -> one.startsWith(ALLOWED_CORES))
            .findFirst()
            .orElseThrow();
    return of(names, cores, line.substring(ALLOWED_CORES.length()).strip());
  }

  /** The allowed cores are spelt as Linux does, such as {@code 0-3,8}. */
  static Starvation of(Set<String> names, int cores, String allowedCores) {
    List<Integer> all =
        Arrays.stream(allowedCores.split(",")).flatMapToInt(Starvation::range).boxed().toList();
    if (cores < 1 || cores >= all.size()) {
      throw new IllegalArgumentException(
          "starve at least 1 of the %d cores, and leave at least 1".formatted(all.size()));
    }
    return new Starvation(names, all.subList(0, cores), all.subList(cores, all.size()));
  }

  /** Throws if a name is not that of any process, which would leave the run unstarved. */
  public void checkNames(List<Child> children) {
    List<String> known = children.stream().map(Child::name).toList();
    if (!known.containsAll(names)) {
      throw new IllegalArgumentException("the processes that can be starved are " + known);
    }
  }

  /** What goes before a process's command to give it its cores. */
  List<String> commandPrefix(String name) {
    if (names.isEmpty()) {
      return List.of();
    }
    return taskset(names.contains(name) ? starvedCores : otherCores);
  }

  /** A starved JVM has as many threads for collecting as it would choose on so small a machine. */
  List<String> javaOptions(String name) {
    return names.contains(name)
        ? List.of("-XX:ParallelGCThreads=" + starvedCores.size())
        : List.of();
  }

  /** A command for each starved core. */
  List<List<String>> busyLoops() {
    return starvedCores.stream()
        .map(core -> List.of("taskset", "-c", core.toString(), "sh", "-c", "while :; do :; done"))
        .toList();
  }

  private static List<String> taskset(List<Integer> cores) {
    return List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(joining(",")));
  }

  private static IntStream range(String text) {
    String[] ends = text.split("-", -1);
    return IntStream.rangeClosed(
        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
  }
}
