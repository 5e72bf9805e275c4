package io.leeway.simulation.truth;

import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.relay.expression.Reassembler;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shows other wiretaps each report that came in fragments, once a relay has had them all. */
final class WholeReports implements Wiretap {
  private final List<Wiretap> readers;
  private final Map<List<Host>, Reassembler> byRoute = new HashMap<>();

  WholeReports(List<Wiretap> readers) {
    this.readers = readers;
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof Fragment fragment) {
      Report report =
          byRoute.computeIfAbsent(List.of(from, to), first -> new Reassembler()).add(fragment, 0);
      if (report != null) {
        readers.forEach(reader -> reader.onReceived(from, to, report));
      }
    }
  }
}
