package io.leeway.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bench gives servers the settings that a release gives them. */
class JvmOptionsTest {
  private static final Path ROOT = Path.of("..", "..");

  @TempDir Path folder;

  @Test
  void serversGetTheOptionsOfTheScriptAndOfTheirServices() throws IOException {
    assertThat(options(ProcessRole.CATALOG, JvmOptions.CATALOG_HEAP_MEGABYTES))
        .hasSameElementsAs(packaged("catalog"));
    assertThat(options(ProcessRole.COORDINATORS, JvmOptions.COORDINATOR_HEAP_MEGABYTES))
        .hasSameElementsAs(packaged("coordinator"));
    assertThat(options(ProcessRole.LONE_RELAYS, JvmOptions.RELAY_HEAP_MEGABYTES))
        .hasSameElementsAs(packaged("relay"));
  }

  @Test
  void aProcessOfManyRelaysDiffersOnlyByStartingWithItsWholeHeap() throws IOException {
    assertThat(options(ProcessRole.RELAYS, JvmOptions.RELAY_HEAP_MEGABYTES))
        .hasSameElementsAs(Stream.concat(packaged("relay").stream(), Stream.of("-Xms1g")).toList());
  }

  /** Leaves out the numbers of threads, which a JVM on a machine of its own chooses by itself. */
  private static List<String> options(ProcessRole duty, int heapMegabytes) {
    return new JvmOptions(32, false)
        .of(duty, heapMegabytes).stream()
            .filter(option -> !option.matches("-XX:(CICompilerCount|ParallelGCThreads)=.*"))
            .toList();
  }

  /** Runs the script as a service would, with a java that only prints its arguments. */
  private List<String> packaged(String command) throws IOException {
    Path bin = Files.createDirectories(folder.resolve(command).resolve("bin"));
    Files.copy(ROOT.resolve("leeway"), bin.resolve("leeway"));
    Files.setPosixFilePermissions(
        Files.writeString(bin.resolve("java"), "#!/bin/sh\nprintf '%s\\n' \"$@\"\n"),
        PosixFilePermissions.fromString("rwx------"));
    Files.copy(Path.of(System.getProperty("java.home"), "release"), bin.resolveSibling("release"));
    String service =
        Files.readString(ROOT.resolve("packaging/systemd/leeway-" + command + ".service"));
    ProcessBuilder script = new ProcessBuilder("bash", bin.resolve("leeway").toString(), command);
    script.environment().remove("JAVA_TOOL_OPTIONS");
    script.environment().put("JAVA_HOME", folder.resolve(command).toString());
    script
        .environment()
        .put(
            "LEEWAY_JAVA_OPTS",
            service.replaceFirst("(?s).*\"LEEWAY_JAVA_OPTS=([^\"]*)\".*", "$1"));
    return script
        .start()
        .inputReader(StandardCharsets.UTF_8)
        .lines()
        .takeWhile(argument -> !argument.equals("-cp"))
        .toList();
  }
}
