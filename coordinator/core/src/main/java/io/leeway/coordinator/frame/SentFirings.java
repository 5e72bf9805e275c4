package io.leeway.coordinator.frame;

import io.leeway.catalog.state.Firing;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Firings that page without their rows, so that no coordinator calls their groups clear. */
public record SentFirings(List<Firing> firings) implements Frame {
  /** So many fit in a frame even if each has a list of its own, of the greatest length. */
  private static final int MAX_FIRINGS = 200;

  public static Stream<Frame> of(List<Firing> all) {
    return IntStream.iterate(0, from -> from < all.size(), from -> from + MAX_FIRINGS)
        .mapToObj(
            from -> new SentFirings(all.subList(from, Math.min(all.size(), from + MAX_FIRINGS))));
  }

  @Override
  public void write(WireWriter out) {
    Firing.writeAll(firings, out);
  }

  static SentFirings read(WireReader in) {
    return new SentFirings(Firing.readAll(in));
  }
}
