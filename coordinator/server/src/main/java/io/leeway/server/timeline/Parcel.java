package io.leeway.server.timeline;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.Blocks;
import io.leeway.server.store.Entry;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The entries that one coordinator gives another.
 *
 * @param isWhole false if it could not read all that it should have
 */
record Parcel(List<Entry> entries, boolean isWhole) {
  static final Parcel FAILED = new Parcel(List.of(), false);

  void write(WireWriter out) {
    out.bytes(Blocks.pack(entries)).flag(isWhole);
  }

  static Parcel read(WireReader in) {
    return new Parcel(Blocks.unpack(ByteBuffer.wrap(in.bytes())), in.flag());
  }
}
