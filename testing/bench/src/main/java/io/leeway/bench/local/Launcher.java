package io.leeway.bench.local;

import io.leeway.bench.network.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs {@code leeway} commands as children, with this process's Java and class path. */
public final class Launcher implements AutoCloseable {
  /**
   * The program to run.
   *
   * @param mainClass that of the {@code leeway} command
   * @param javaOptions the user's own, which override the launcher's
   */
  public record Program(Class<?> mainClass, List<String> javaOptions) {}

  private final Program program;
  private final Sizing sizing;
  private final Starvation starvation;
  private final Path logs;
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private final List<Process> busyLoops = new ArrayList<>();

  public Launcher(Program program, Sizing sizing, Starvation starvation, Path logs)
      throws IOException {
    this.program = program;
    this.sizing = sizing;
    this.starvation = starvation;
    this.logs = Files.createDirectories(logs);
    for (List<String> busyLoop : starvation.busyLoops()) {
      busyLoops.add(Child.spawn(busyLoop, logs.resolve("busy-loops.log")));
    }
  }

  public Child start(
      ProcessRole duty, String name, Host host, int heapMegabytes, Arguments arguments)
      throws IOException {
    List<String> command = new ArrayList<>(host.commandPrefix());
    command.addAll(starvation.commandPrefix(name));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(new JvmOptions(sizing.cores(), sizing.series() > 0).of(duty, heapMegabytes));
    command.addAll(starvation.javaOptions(name));

    command.addAll(program.javaOptions());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(JvmMeter.class.getName(), meterFile(name).toString()));
    command.add(program.mainClass().getName());
    command.addAll(arguments.everyLife());
    Child child =
        new Child(duty, name, command, arguments.firstLifeOnly(), logs.resolve(name + ".log"));
    children.add(child);
    return child;
  }

  public List<Child> children() {
    return List.copyOf(children);
  }

  public long allocatedBytes(Child child, long fromUs, long untilUs) throws IOException {
    return JvmMeter.allocatedBytes(meterFile(child.name()), fromUs, untilUs);
  }

  /** Throws if a child has failed by itself. */
  public void check() throws IOException {
    for (Child child : children) {
      child.check();
    }
  }

  @Override
  public void close() {
    children.forEach(Child::kill);
    busyLoops.forEach(Process::destroyForcibly);
  }

  private Path meterFile(String name) {
    return logs.resolve(name + ".jvm");
  }
}
