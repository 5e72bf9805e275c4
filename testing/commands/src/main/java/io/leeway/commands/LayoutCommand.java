package io.leeway.commands;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.cli.Exit;
import io.leeway.workload.Zone;
import io.leeway.workload.files.JsonLines;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "layout", description = "List each zone's processes of relays and its sources.")
final class LayoutCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The file to write, with a line for each zone.")
  Path file;

  @Mixin WorkloadOption workload;
  @Mixin LayoutOptions layout;

  private record Row(String name, List<Integer> relays, List<Integer> sources) {}

  @Override
  public Integer call() throws IOException {
    RelayLayout relays = layout.relays(workload.read());
    try (JsonLines.Writer<Row> rows = new JsonLines<>(file, Row.class).writer()) {
      for (int index = 0; index < relays.zones().size(); index++) {
        Zone zone = relays.zones().get(index);
        List<Integer> hosts =
            relays.seatsOfZone(index).stream().map(RelayLayout.Seat::host).toList();
        rows.add(new Row(zone.name(), hosts, zone.sources()));
      }
    }
    return Exit.OK.code();
  }
}
