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
public record LogEntry(long ticket, long stampUs, List<Request> requests) {
  /**
   * A command, with the key that makes a client's retries of it count once and in order.
   *
   * @param version that which wrote it. What that version refused must be refused at every replay
   */
  record Request(WriteKey key, Command command, int version) {
    Request(WriteKey key, Command command) {
      this(key, command, Versions.STORED);
    }

    Request(String key, Command command) {
      this(WriteKey.unchecked(key), command);
    }

    void write(WireWriter out) {
      key.writeCheck(out.text(key.id()).octet(version));
      Command.WIRE.write(command, out);
    }

    static Request read(WireReader in) {
      String key = in.text();
      int version = in.requireVersion(Versions.OLDEST_UNCONVERTED, Versions.STORED);
      return new Request(WriteKey.readCheck(key, in), Command.WIRE.read(in), version);
    }
  }

  /** Encodes an entry whose commands have no keys, and for which no proposer waits. */
  public static byte[] encode(long stampUs, List<Command> commands) {
    return new LogEntry(0, stampUs, commands.stream().map(one -> new Request("", one)).toList())
        .encode();
  }

  byte[] encode() {
    return new WireWriter()
        .fixed64(ticket)
        .signed(stampUs)
        .list(requests, Request::write)
        .toBytes();
  }

  /** Returns the protocol version that wrote an entry. Every version has it in this place. */
  static int versionOf(byte[] bytes) {
    return WireReader.decode(
        ByteBuffer.wrap(bytes),
        in -> {
          in.fixed64();
          in.signed();
          WireReader.require(in.length() > 0, "an entry has no request");
          in.text();
          int version = in.octet();
          in.skipRest();
          return version;
        });
  }

  static LogEntry decode(byte[] bytes) {
    return WireReader.decode(
        ByteBuffer.wrap(bytes),
        in -> new LogEntry(in.fixed64(), in.signed(), in.list(Request::read)));
  }
}
