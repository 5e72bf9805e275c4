package io.leeway.fuzz;

import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A decoder may throw nothing but "malformed", and what it accepts must be safe to pass on. */
record WireTarget<M extends MessageCodec.Message>(MessageCodec<M> wire, Class<M> family)
    implements Target {
  @Override
  public void accept(byte[] input) {
    M message;
    try {
      message = wire.decode(ByteBuffer.wrap(input));
    } catch (MalformedMessageException refused) {
      return;
    }
    wire.decode(ByteBuffer.wrap(wire.encode(message)));
  }

  /** The last message of each kind in the lives of two small clusters, of gauges and of series. */
  @Override
  public List<byte[]> seeds() {
    return Stream.of(SmallCluster.QUERIES, SmallCluster.QUERIES_OF_SERIES)
        .flatMap(queries -> lastOfEachKind(new SmallCluster(queries)).stream())
        .map(wire::encode)
        .toList();
  }

  private Collection<M> lastOfEachKind(SmallCluster cluster) {
    Map<Class<?>, M> lastOfKind = new LinkedHashMap<>();
    cluster
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (family.isInstance(message)) {
                  lastOfKind.put(message.getClass(), family.cast(message));
                }
              }
            });
    cluster.runBeats(SmallCluster.BEATS_TO_SETTLE + 3);
    return lastOfKind.values();
  }
}
