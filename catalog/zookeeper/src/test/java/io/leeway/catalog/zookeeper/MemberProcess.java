package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.persistence.Util;
import org.jspecify.annotations.Nullable;

/** A member in a process of its own, and the things that can happen to it and to its disk. */
final class MemberProcess {
  private final MemberMain.Kind kind;
  private final MemberConfig config;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private @Nullable Process process;

  MemberProcess(MemberMain.Kind kind, MemberConfig config) {
    this.kind = kind;
    this.config = config;
  }

  void start() throws IOException {
    start(Map.of());
  }

  void start(Map<String, String> environment) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-DleewayLogLevel=INFO",
                // Often enough that every test goes through snapshots and the purging of files.
                "-Dzookeeper.snapCount=200",
                "-cp",
                System.getProperty("java.class.path"),
                MemberMain.class.getName(),
                kind.name(),
                String.valueOf(config.id()),
                config.connectString(),
                config.dataDir().toString())
            .redirectErrorStream(true);
    command.environment().putAll(environment);
    Process started = command.start();
    process = started;
    Threads.daemon("member-output", () -> collectOutput(started)).start();
  }

  void kill() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }

  void pause() throws IOException, InterruptedException {
    run("sh", "-c", "kill -STOP " + process().pid());
  }

  void resume() throws IOException, InterruptedException {
    run("sh", "-c", "kill -CONT " + process().pid());
  }

  /** Makes the kernel refuse every further write to a file, as it does when a disk is full. */
  void fillDisk() throws IOException, InterruptedException {
    run("prlimit", "--pid", String.valueOf(process().pid()), "--fsize=0");
  }

  int awaitExit() throws InterruptedException {
    assertThat(process().waitFor(Client.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return process().exitValue();
  }

  /** Copies the disk as it is at one instant. */
  void backUp() throws IOException, InterruptedException {
    pause();
    copyDisk();
    resume();
  }

  void copyDisk() throws IOException, InterruptedException {
    run("cp", "-R", config.dataDir().toString(), config.dataDir() + ".old");
  }

  void takeDisk(Path other) throws IOException {
    Files.move(other, config.dataDir());
  }

  /** Overwrites the 32 bytes that end this far, from 0 to 1, through what the last log holds. */
  void overwriteInLastLog(double share, byte value) throws IOException {
    File[] files = config.dataDir().resolve("version-2").toFile().listFiles();
    for (File log : Util.sortDataDir(files, "log", false).stream().limit(1).toList()) {
      byte[] bytes = Files.readAllBytes(log.toPath());
      int used = bytes.length;
      while (used > 0 && bytes[used - 1] == 0) {
        used--;
      }
      int end = (int) (share * used);
      Arrays.fill(bytes, Math.max(0, end - 32), end, value);
      Files.write(log.toPath(), bytes);
    }
  }

  void restoreBackup() throws IOException, InterruptedException {
    wipe();
    run("mv", config.dataDir() + ".old", config.dataDir().toString());
  }

  void wipe() throws IOException, InterruptedException {
    run("rm", "-r", config.dataDir().toString());
  }

  void acceptLoss() throws IOException {
    Files.createFile(config.dataDir().resolve(VoteGuard.ACCEPT_LOSS_FILE));
  }

  long countFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(config.dataDir())) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).count();
    }
  }

  /** Whether it has started, voting or not. */
  boolean answersRollCall() {
    return MemberStatusServer.ask(config.id(), config.statusAddress(config.id()), null).isPresent();
  }

  boolean isServing() {
    return status().contains("Mode: ");
  }

  boolean isLeader() {
    return status().contains("Mode: leader");
  }

  String address() {
    return Addresses.format(config.clientAddress(config.id()));
  }

  String output() {
    return output.toString();
  }

  private String status() {
    InetSocketAddress address = config.clientAddress(config.id());
    try {
      return FourLetterWordMain.send4LetterWord(address.getHostString(), address.getPort(), "srvr");
    } catch (IOException | X509Exception.SSLContextException e) {
      return "";
    }
  }

  private Process process() {
    return Objects.requireNonNull(process);
  }

  private void collectOutput(Process from) {
    try {
      from.getInputStream().transferTo(output);
    } catch (IOException e) {
      // Killing a process closes its output.
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes());
    assertThat(process.waitFor()).as(output).isZero();
  }
}
