package io.leeway.server.store;

import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Compresses runs of entries, for a file or a peer. Entries of one key repeat their labels, which
 * then take next to nothing. A block is its plain length, in four bytes, and then DEFLATE.
 */
public final class Blocks {
  private static final int MAX_PLAIN_BYTES = 256 << 20;

  private Blocks() {}

  public static byte[] pack(List<Entry> entries) {
    WireWriter out = new WireWriter(entries.stream().mapToInt(Entry::bytes).sum());
    entries.forEach(entry -> entry.write(out));
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    packed.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(out.size()).array());
    Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
    try {
      deflater.setInput(out.toBytes());
      deflater.finish();
      byte[] part = new byte[Math.min(out.size() + 64, 64 << 10)];
      while (!deflater.finished()) {
        packed.write(part, 0, deflater.deflate(part));
      }
    } finally {
      deflater.end();
    }
    return packed.toByteArray();
  }

  /** Throws {@link MalformedMessageException} unless the bytes came from {@link #pack}. */
  public static List<Entry> unpack(ByteBuffer block) {
    int length = block.remaining() < Integer.BYTES ? -1 : block.getInt();
    WireReader.require(length >= 0 && length <= MAX_PLAIN_BYTES, "a block has a wrong length");
    byte[] plain = new byte[length];
    Inflater inflater = new Inflater(/* nowrap= */ true);
    try {
      inflater.setInput(block);
      WireReader.require(inflater.inflate(plain) == length, "a block is cut short");
    } catch (DataFormatException e) {
      throw new MalformedMessageException("a block cannot be inflated");
    } finally {
      inflater.end();
    }
    List<Entry> entries = new ArrayList<>();
    for (WireReader in = WireReader.ofTrusted(plain); in.hasRemaining(); ) {
      entries.add(Entry.read(in));
    }
    return entries;
  }
}
