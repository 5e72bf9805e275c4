package io.leeway.cli.node;

import io.leeway.network.TrafficMeter;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a relay or a coordinator keeps count of its messages. */
final class TrafficOption {
  // This lets a benchmark count the messages of a process that it has killed; there is no figure
  // for that gain. It is off by default because /metrics has the same counters and needs no file.
  // Turn it on only to measure traffic through crashes. See journal/what-a-release-contains.md.
  @Option(
      names = "--traffic-file",
      paramLabel = "FILE",
      description = "Keep running totals of messages in this file, where they outlive a crash.")
  @Nullable Path file;

  TrafficMeter open() throws IOException {
    return file == null ? TrafficMeter.inMemory() : TrafficMeter.inFile(file);
  }
}
