package io.leeway.fuzz;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.daemon.config.ConfigTarget;
import io.leeway.daemon.input.InputTarget;
import io.leeway.link.Frame;
import io.leeway.protocol.datagram.Datagram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Every target, and Jazzer's way in to the one that the system property "target" names. */
public final class Targets {
  static final Map<String, Target> BY_NAME =
      Map.of(
          "datagram",
          new WireTarget<>(Datagram.WIRE, Datagram.class),
          "frame",
          new WireTarget<>(CoordinatorFrames.WIRE, Frame.class),
          "transport",
          new TransportTarget(),
          "packet",
          new PacketTarget(),
          "log",
          new LogTarget(),
          "snapshot",
          new SnapshotTarget(),
          "query",
          new QueryTarget(),
          "config",
          new ConfigTarget(),
          "input",
          new InputTarget(),
          "liar",
          new LiarTarget());

  private Targets() {}

  public static void fuzzerTestOneInput(byte[] input) {
    chosen().accept(input);
  }

  /** Writes the target's seeds into the folder given. */
  public static void main(String[] args) throws IOException {
    List<byte[]> seeds = chosen().seeds();
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(args[0], "seed-" + index), seeds.get(index));
    }
  }

  private static Target chosen() {
    return named(System.getProperty("target"));
  }

  static Target named(String name) {
    return Objects.requireNonNull(BY_NAME.get(name), () -> "name one of " + BY_NAME.keySet());
  }
}
