package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.Exit;
import io.leeway.cli.Leeway;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogCommandTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  @TempDir Path dir;
  private final int port = freePorts();

  /** The units never restart a process that has exited for bad input. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "catalog --id 1 --data DIR --members gone.invalid:7430",
        "catalog --id 1 --data DIR --members gone.invalid:7430 --allow-insecure-network",
        "coordinator --id c --catalog 127.0.0.1:7430 --listen gone.invalid:7410",
        "relay --zone a --coordinators 127.0.0.1:7410 --listen gone.invalid:7420"
      })
  void aProcessThatCannotLookUpItsOwnNameMayBeStartedAgain(String command) {
    assertThat(run(command.replace("DIR", dir.toString()).split(" ")))
        .isEqualTo(Exit.FAILED.code());
  }

  @Test
  void aMemberStartsThoughAnothersNameCannotBeLookedUp() throws Exception {
    String members = "--members=127.0.0.1:%d,gone.invalid:1,gone.invalid:5".formatted(port);

    runUntil(
        () -> Files.exists(dir.resolve("version-2/currentEpoch")),
        "catalog",
        "--id=1",
        members,
        "--data=" + dir,
        "--allow-insecure-network");
  }

  @Test
  void thePackagedMemberFoundsNoSecondCatalogIfItsVolumeIsMissing() throws Exception {
    String packaged = Files.readString(Path.of("../packaging/deb/server/config/catalog.toml"));
    Path config = dir.resolve("catalog.toml");
    Files.writeString(
        config, packaged.replace("/var/lib", dir.toString()).replace(":7430", ":" + port));
    Path epoch = dir.resolve("leeway-catalog/version-2/currentEpoch");
    Path founded = dir.resolve("leeway-catalog-host/founded");
    runUntil(() -> Files.exists(founded), "catalog", "--config=" + config);
    assertThat(epoch).hasContent("1");

    Files.move(dir.resolve("leeway-catalog"), dir.resolve("unmounted"));
    runUntil(() -> hasLastedTwoSeconds(epoch), "catalog", "--config=" + config);

    assertThat(epoch).hasContent("0");
  }

  @Test
  void aCoordinatorThatIsGivenNoFolderKeepsItsPositionInItsUsersHome() throws Exception {
    String members = "127.0.0.1:" + port;
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + dir,
            "-cp",
            System.getProperty("java.class.path"),
            Leeway.class.getName(),
            "coordinator",
            "--id=c1",
            "--listen=127.0.0.1:0",
            "--http=127.0.0.1:0",
            "--catalog=" + members);
    builder.environment().keySet().removeAll(Set.of("STATE_DIRECTORY", "XDG_STATE_HOME"));
    Process coordinator =
        builder.redirectErrorStream(true).redirectOutput(dir.resolve("log").toFile()).start();
    try {
      runUntil(
          () -> hasPosition(dir.resolve(".local/state/leeway/coordinator-c1")),
          "catalog",
          "--id=1",
          "--members=" + members,
          "--bootstrap",
          "--data=" + dir.resolve("data"));
    } finally {
      coordinator.destroyForcibly().waitFor();
    }
  }

  private static boolean hasPosition(Path folder) {
    String[] found = folder.toFile().list((in, name) -> name.startsWith("catalog-position"));
    return found != null && found.length > 0;
  }

  private static boolean hasLastedTwoSeconds(Path file) throws IOException {
    return Files.exists(file)
        && System.currentTimeMillis() - Files.getLastModifiedTime(file).toMillis() > 2_000;
  }

  private static void runUntil(Callable<Boolean> condition, String... args) throws Exception {
    Thread command = new Thread(() -> run(args));
    command.start();
    try {
      long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
      while (!condition.call()) {
        assertThat(command.isAlive()).as("the command runs").isTrue();
        assertThat(System.nanoTime()).isLessThan(deadlineNs);
        Thread.sleep(20);
      }
    } finally {
      command.interrupt();
      command.join();
    }
  }

  private static int run(String... args) {
    return Leeway.commandLine().setErr(new PrintWriter(Writer.nullWriter())).execute(args);
  }

  /** Finds a member's four ports, below those that the kernel gives to outgoing connections. */
  private static int freePorts() {
    return IntStream.generate(() -> ThreadLocalRandom.current().nextInt(10_000, 30_000))
        .filter(first -> IntStream.range(first, first + 4).allMatch(CatalogCommandTest::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
