package io.leeway.link;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Where agents are. The coordinator passes it between a zone's relays, so either can take over. */
public record AgentAddresses(List<Listing> listings) implements Frame {
  /** A relay's table holds its roster, and at most two zones' worth of others. */
  private static final int MAX_LISTINGS = 3 * Zone.MAX_SOURCES;

  /** The address is numeric: nothing is looked up. */
  public record Listing(String source, InetSocketAddress address) {
    public Listing {
      Names.checkText("source id", source);
    }

    void write(WireWriter out) {
      out.text(source).bytes(address.getAddress().getAddress()).unsigned(address.getPort());
    }

    static Listing read(WireReader in) {
      try {
        return new Listing(
            in.text(), new InetSocketAddress(InetAddress.getByAddress(in.bytes()), in.index()));
      } catch (UnknownHostException e) {
        throw new MalformedMessageException("an address is neither IPv4 nor IPv6");
      }
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(listings, Listing::write);
  }

  static AgentAddresses read(WireReader in) {
    return new AgentAddresses(in.list(MAX_LISTINGS, Listing::read));
  }
}
