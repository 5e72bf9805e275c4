package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * The reply to a {@link ReplayRequest}: as much of some {@link BeatValues} as fits one datagram.
 *
 * @param totalBytes the length of the whole, which is less if the agent has forgotten a beat since
 */
public record ReplayPiece(ReplayRequest request, long incarnation, int totalBytes, Bytes bytes)
    implements Datagram {
  /** For the header, and the fields besides the request and the bytes. */
  private static final int OTHER_BYTES = 32;

  /** Cuts the piece that was asked for out of the whole. */
  public static ReplayPiece of(ReplayRequest request, long incarnation, byte[] whole) {
    WireWriter echo = new WireWriter();
    request.write(echo);
    int from = Math.min(request.offset(), whole.length);
    int to = Math.min(whole.length, from + Math.max(0, MAX_BYTES - OTHER_BYTES - echo.size()));
    return new ReplayPiece(
        request, incarnation, whole.length, Bytes.of(Arrays.copyOfRange(whole, from, to)));
  }

  @Override
  public String source() {
    return request.source();
  }

  @Override
  public void write(WireWriter out) {
    request.write(out);
    bytes.write(out.fixed64(incarnation).unsigned(totalBytes));
  }

  public static ReplayPiece read(WireReader in) {
    return new ReplayPiece(ReplayRequest.read(in), in.fixed64(), in.index(), Bytes.read(in));
  }
}
