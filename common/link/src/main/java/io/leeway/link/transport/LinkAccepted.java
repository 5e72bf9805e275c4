package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The accepting end's answer to a link's first frame, on the stream. Its header tells the dialling
 * end which versions it may use.
 *
 * @param linkId names this link in datagrams
 * @param key encrypts this link's datagrams; empty if the accepting end takes none
 */
@SuppressWarnings("ArrayRecordComponent")
public record LinkAccepted(long linkId, byte[] key) implements TransportFrame {
  public static final int KEY_BYTES = 32;
  public static final LinkAccepted STREAM_ONLY = new LinkAccepted(0, new byte[0]);

  public LinkAccepted {
    WireReader.require(key.length == 0 || key.length == KEY_BYTES, "a key has the wrong length");
  }

  public boolean offersDatagrams() {
    return key.length > 0;
  }

  @Override
  public void write(WireWriter out) {
    out.fixed64(linkId).bytes(key);
  }

  static LinkAccepted read(WireReader in) {
    return new LinkAccepted(in.fixed64(), in.bytes());
  }
}
