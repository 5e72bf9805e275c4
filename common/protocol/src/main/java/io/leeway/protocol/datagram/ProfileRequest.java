package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Asks an agent for the next {@link ProfilePart} of the profile that has a key.
 *
 * @param index that of the part, or the number of parts once the relay needs no more
 */
public record ProfileRequest(String source, long key, int index) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(key).unsigned(index);
  }

  static ProfileRequest read(WireReader in) {
    return new ProfileRequest(in.text(), in.fixed64(), in.index());
  }
}
