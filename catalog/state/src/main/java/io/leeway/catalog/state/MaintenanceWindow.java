package io.leeway.catalog.state;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Set;

/**
 * Some sources that count in no query for a time.
 *
 * @param sources their ids, sorted
 * @param untilUs the beat from which they count again
 * @param owner the token that started it, or empty for an administrator
 */
public record MaintenanceWindow(String name, List<String> sources, long untilUs, String owner) {
  public MaintenanceWindow {
    Names.checkText("maintenance name", name);
    sources = sources.stream().distinct().sorted().toList();
  }

  public MaintenanceWindow withSources(List<String> others) {
    return new MaintenanceWindow(name, others, untilUs, owner);
  }

  MaintenanceWindow without(Set<String> released) {
    return withSources(sources.stream().filter(id -> !released.contains(id)).toList());
  }

  MaintenanceWindow endingAt(long endUs) {
    return new MaintenanceWindow(name, sources, endUs, owner);
  }

  void write(WireWriter out) {
    out.text(name).texts(sources).signed(untilUs).text(owner);
  }

  static MaintenanceWindow read(WireReader in) {
    return new MaintenanceWindow(in.text(), in.texts(), in.signed(), in.text());
  }
}
