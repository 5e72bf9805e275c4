package io.leeway.bench.local;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A process that cannot outlive this one, and can be killed and started again. Any thread. */
public final class Child {
  /**
   * Becomes the command, having left behind a subshell that waits on the pipe from this process.
   * However this process ends, the pipe closes and the subshell sends SIGKILL, which ends even a
   * stopped child. A check inside the child could not do that.
   */
  private static final String TETHER =
      "exec 3<&0; (trap '' INT TERM HUP; read _ <&3; kill -KILL $$) >/dev/null 2>&1 &"
          + " exec \"$@\" </dev/null 3<&-";

  private static final int LOG_LINES_SHOWN = 12;

  private final ProcessRole duty;
  private final String name;
  private final List<String> command;
  private final Path log;
  private Process process;
  private boolean struck;
  private Duration cpuOfEarlierLives = Duration.ZERO;
  private Duration cpuOfThisLife = Duration.ZERO;
  private JvmWork workOfEarlierLives = JvmWork.NONE;
  private long peakMemoryBytes;

  /**
   * Starts it.
   *
   * @param command for every life
   * @param firstLifeOnly further arguments
   */
  Child(ProcessRole duty, String name, List<String> command, List<String> firstLifeOnly, Path log)
      throws IOException {
    this.duty = duty;
    this.name = name;
    this.command = command;
    this.log = log;
    this.process = spawn(Stream.concat(command.stream(), firstLifeOnly.stream()).toList(), log);
  }

  public ProcessRole duty() {
    return duty;
  }

  public String name() {
    return name;
  }

  public synchronized long pid() {
    return process.pid();
  }

  public synchronized boolean isAlive() {
    return process.isAlive();
  }

  /** Whether it has been killed or paused, and not yet brought back. */
  synchronized boolean isStruck() {
    return struck;
  }

  synchronized void kill() {
    // Measured now, since the figures go with the process.
    cpu();
    peakMemoryBytes();
    workOfEarlierLives = jvmWork();
    struck = true;
    process.destroyForcibly().onExit().join();
  }

  public synchronized void restart() throws IOException {
    cpuOfEarlierLives = cpuOfEarlierLives.plus(cpuOfThisLife);
    cpuOfThisLife = Duration.ZERO;
    process = spawn(command, log);
    struck = false;
  }

  synchronized void pause() throws IOException {
    struck = true;
    signal("STOP");
  }

  synchronized void resume() throws IOException {
    signal("CONT");
    struck = false;
  }

  /** In all its lives. */
  long linesLoggedWith(String words) throws IOException {
    return logged(words).size();
  }

  /** The lines that hold these words, from all its lives. */
  List<String> logged(String words) throws IOException {
    return Files.readAllLines(log).stream().filter(line -> line.contains(words)).toList();
  }

  /** Throws, with the end of its log, if it has failed by itself. */
  synchronized void check() throws IOException {
    if (!struck && !process.isAlive() && process.exitValue() != 0) {
      List<String> lines = Files.readAllLines(log);
      List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
      throw new IOException(
          "%s ended with status %d. The end of %s:%n%s"
              .formatted(name, process.exitValue(), log, String.join("\n", last)));
    }
  }

  /** The processor time of all its lives so far. */
  public synchronized Duration cpu() {
    if (process.isAlive()) {
      process.info().totalCpuDuration().ifPresent(cpu -> cpuOfThisLife = cpu);
    }
    return cpuOfEarlierLives.plus(cpuOfThisLife);
  }

  /** Returns the part of that time which went on compiling and collecting. */
  public synchronized JvmWork jvmWork() {
    return process.isAlive()
        ? workOfEarlierLives.plus(JvmWork.of(process.pid()))
        : workOfEarlierLives;
  }

  /**
   * The most memory that it held at the end of an earlier life or holds now, or 0 where the system
   * does not say.
   */
  public synchronized long peakMemoryBytes() {
    if (process.isAlive()) {
      peakMemoryBytes = Math.max(peakMemoryBytes, proportionalSetBytes());
    }
    return peakMemoryBytes;
  }

  /** The resident set would count a page three times that ZGC maps at three addresses. */
  private long proportionalSetBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/smaps_rollup")).stream()
          .filter(line -> line.startsWith("Pss:"))
          .mapToLong(line -> 1_024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException goneOrNotLinux) {
      return 0;
    }
  }

  private void signal(String signal) throws IOException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("could not send SIG" + signal + " to " + name);
    }
  }

  /** Starts a process that cannot outlive this one. */
  static Process spawn(List<String> command, Path log) throws IOException {
    List<String> tethered = new ArrayList<>(List.of("sh", "-c", TETHER, "sh"));
    tethered.addAll(command);
    return new ProcessBuilder(tethered)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }
}
