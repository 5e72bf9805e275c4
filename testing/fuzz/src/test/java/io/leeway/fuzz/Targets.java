package io.leeway.fuzz;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.daemon.config.ConfigTarget;
import io.leeway.daemon.input.InputTarget;
import io.leeway.daemon.otlp.OtlpTarget;
import io.leeway.link.Frame;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.seal.RelayPortTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Every target, and Jazzer's way in to the one that the system property "target" names. */
public final class Targets {
  private static final Target DATAGRAMS = new WireTarget<>(Datagram.WIRE, Datagram.class);
  private static final Target FRAMES = new WireTarget<>(CoordinatorFrames.WIRE, Frame.class);

  static final Map<String, Target> BY_NAME =
      Map.ofEntries(
          Map.entry("datagram", DATAGRAMS),
          Map.entry("frame", FRAMES),
          Map.entry("transport", new TransportTarget()),
          Map.entry("packet", new PacketTarget()),
          Map.entry("relay-port", new RelayPortTarget(DATAGRAMS)),
          Map.entry("link-port", new LinkPortTarget(FRAMES)),
          Map.entry("join", new JoinTarget()),
          Map.entry("log", new LogTarget()),
          Map.entry("snapshot", new SnapshotTarget()),
          Map.entry("query", new QueryTarget()),
          Map.entry("config", new ConfigTarget()),
          Map.entry("input", new InputTarget()),
          Map.entry("otlp", new OtlpTarget()),
          Map.entry("expression", new ExpressionTarget()),
          Map.entry("regex", new RegexTarget()),
          Map.entry("tally", new TallyTarget()),
          Map.entry("liar", new LiarTarget(SmallCluster.QUERIES)),
          Map.entry("series-liar", new LiarTarget(SmallCluster.QUERIES_OF_SERIES)));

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
