package io.leeway.link;

import io.leeway.model.keyed.Listing;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Asks for the values that some subjects had at an instant, whether or not they were inside their
 * filters.
 */
public record Probe(long instantUs, List<Request> requests) implements Frame {
  /** A subject, by its number in the session's layout, and which of its keys to list. */
  public record Request(int number, Listing listing) {
    private void write(WireWriter out) {
      out.unsigned(number).shared(listing, Listing::write);
    }

    private static Request read(WireReader in) {
      return new Request(in.index(), in.shared(Listing.class, Listing::read));
    }
  }

  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).list(requests, Request::write);
  }

  static Probe read(WireReader in) {
    return new Probe(in.signed(), in.list(Request::read));
  }
}
