package io.leeway.relay;

import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.relay.expression.RunningAgent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes requests for past beats on to agents, and gathers their replies into few frames. */
final class ReplayCourier {
  private static final int PIECES_PER_FRAME = 64;

  private final DatagramPort port;
  private final Consumer<List<ReplayPiece>> uplink;
  private final Map<String, List<ReplayPiece>> byAsker = new TreeMap<>();

  ReplayCourier(DatagramPort port, Consumer<List<ReplayPiece>> uplink) {
    this.port = port;
    this.uplink = uplink;
  }

  void ask(@Nullable SourceState source, ReplayRequest request, long nowUs) {
    RunningAgent agent = source == null ? null : source.agent();
    if (source == null || agent == null) {
      return;
    }
    if (source.limits().mayAskOfThePast(nowUs)) {
      port.send(agent.address(), request);
    }
  }

  void onReply(SourceState sender, ReplayPiece piece, long nowUs) {
    if (sender.isTrusted(piece.incarnation(), nowUs) && sender.limits().mayTellOfThePast(nowUs)) {
      add(piece);
    }
  }

  void flush() {
    if (!byAsker.isEmpty()) {
      byAsker.values().forEach(uplink);
      byAsker.clear();
    }
  }

  private void add(ReplayPiece piece) {
    String asker = piece.request().asker();
    List<ReplayPiece> pieces = byAsker.computeIfAbsent(asker, first -> new ArrayList<>());
    pieces.add(piece);
    if (pieces.size() == PIECES_PER_FRAME) {
      byAsker.remove(asker);
      uplink.accept(pieces);
    }
  }
}
