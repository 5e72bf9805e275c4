package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Asks for the values with which some servers of a zone were last heard. The zone's owner passes it
 * on to the relay, and it causes no message to the servers.
 *
 * @param asker the coordinator that wants them
 * @param instantUs the instant of the answer that lacks them
 */
public record Recall(String asker, int zone, long instantUs, List<Item> items) implements Frame {
  /** One server's part of one question, which is named by its key. */
  public record Item(String server, long question) {
    /**
     * Returns the item that asks for the same values, even if they were given in an earlier session
     * and another relay may have heard later ones. Its key is the complement of the question's.
     */
    public Item inAnySession() {
      return new Item(server, ~question);
    }

    /**
     * Returns the item that asks for the values that the server had just before it last lost some
     * series, in any session. Its key is the question's with the other sign bit.
     */
    public Item beforeLoss() {
      return new Item(server, question ^ Long.MIN_VALUE);
    }

    void write(WireWriter out) {
      out.text(server).fixed64(question);
    }

    static Item read(WireReader in) {
      return new Item(in.text(), in.fixed64());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.text(asker).unsigned(zone).signed(instantUs).list(items, Item::write);
  }

  public static Recall read(WireReader in) {
    return new Recall(in.text(), in.index(), in.signed(), in.list(Item::read));
  }
}
