package io.leeway.catalog.state;

import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The commands that one coordinator appends together.
 *
 * @param ticket lets the proposer recognise the entry when it comes back
 * @param stampUs the proposer's time
 */
record LogEntry(long ticket, long stampUs, List<Request> requests) {
  /**
   * A command, with the key that makes a client's retries of it count once and in order.
   *
   * @param ofFirstRelease whether release 0.1.0 wrote it
   */
  record Request(WriteKey key, Command command, boolean ofFirstRelease) {
    Request(WriteKey key, Command command) {
      this(key, command, false);
    }

    Request(String key, Command command) {
      this(WriteKey.unchecked(key), command);
    }

    void write(WireWriter out) {
      key.writeCheck(out.text(key.id()).octet(out.version()));
      Command.WIRE.write(command, out);
    }

    static Request read(WireReader in, Versions supported) {
      String key = in.text();
      in.readVersion(Catalog.FIRST_VERSION, supported.newest());
      return new Request(
          WriteKey.readCheck(key, in), Command.WIRE.read(in), in.version() < Versions.BASELINE);
    }
  }

  byte[] encode(int version) {
    return new WireWriter(version)
        .fixed64(ticket)
        .signed(stampUs)
        .list(requests, Request::write)
        .toBytes();
  }

  static LogEntry decode(byte[] bytes, Versions supported) {
    return WireReader.decode(
        ByteBuffer.wrap(bytes),
        in ->
            new LogEntry(
                in.fixed64(), in.signed(), in.list(each -> Request.read(each, supported))));
  }
}
