package io.leeway.server.store;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.CheckedFile.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A file that is sorted by key, and never changes. Its records are:
 *
 * <pre>
 * blocks:  some entries of one key and one owner, {@linkplain Blocks compressed}
 * pages:   for each block of about 64: its key, owner, span and place
 * root:    the span of all, each page's first key and place, and each owner's bytes
 * trailer: the root's offset (8) and length (4)
 * </pre>
 *
 * <p>Only the root is kept in memory, so finding a key takes one read more than its blocks do.
 */
final class Table implements Segment {
  private static final int BLOCK_BYTES = 256 << 10;

  /** One large sync could hold up that of a catalog on the same disk. */
  private static final int SYNC_BYTES = 1 << 20;

  private static final int BLOCKS_PER_PAGE = 64;
  private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES;

  private record Block(String key, String owner, long fromUs, long untilUs, Place place) {
    void write(WireWriter out) {
      out.text(key).text(owner).signed(fromUs).signed(untilUs - fromUs);
      writePlace(place, out);
    }

    static Block read(WireReader in) {
      String key = in.text();
      String owner = in.text();
      long fromUs = in.signed();
      return new Block(key, owner, fromUs, fromUs + in.signed(), readPlace(in));
    }
  }

  private final CheckedFile file;
  private final NavigableMap<String, Place> pages = new TreeMap<>();
  private final Map<String, Long> bytesByOwner = new TreeMap<>();
  private boolean isUnreadable;
  private long fromUs = Long.MAX_VALUE;
  private long untilUs = Long.MIN_VALUE;

  private Table(CheckedFile file) {
    this.file = file;
  }

  /**
   * Stands for a file that cannot be read, so that it is counted, and deleted in its turn. A read
   * of the span that it may have covered is told of the damage.
   */
  static Table unreadable(CheckedFile file, Spans.Span covered) {
    Table table = new Table(file);
    table.isUnreadable = true;
    table.fromUs = covered.from();
    table.untilUs = covered.until();
    table.bytesByOwner.put("", file.size());
    return table;
  }

  static Table open(CheckedFile file, Spans.Span covered, Consumer<String> onDamage)
      throws IOException {
    int length = CheckedFile.RECORD_HEAD_BYTES + TRAILER_BYTES;
    ByteBuffer trailer = file.read(new Place(file.size() - length, length));
    ByteBuffer root =
        trailer == null ? null : file.read(new Place(trailer.getLong(), trailer.getInt()));
    if (root == null) {
      onDamage.accept(file.path().toString());
      return unreadable(file, covered);
    }
    return WireReader.decode(root, new Table(file)::readRoot);
  }

  @Override
  public CheckedFile file() {
    return file;
  }

  @Override
  public boolean isWantedBy(Entry.Visitor visitor) {
    if (isUnreadable && visitor.wants(fromUs, untilUs)) {
      visitor.onDamage(file.path().toString());
    }
    return !pages.isEmpty() && visitor.wants(fromUs, untilUs);
  }

  @Override
  public Collection<String> keys(Entry.Visitor visitor) throws IOException {
    Set<String> keys = new LinkedHashSet<>();
    for (Place page : pages.values()) {
      for (Block block : blocksIn(page, visitor::onDamage)) {
        if (visitor.wants(block.fromUs, block.untilUs)) {
          keys.add(block.key);
        }
      }
    }
    return keys;
  }

  @Override
  public void read(String key, Entry.Visitor visitor) throws IOException {
    Map.Entry<String, Place> page = pages.floorEntry(key);
    if (page == null) {
      return;
    }
    for (Block block : blocksIn(page.getValue(), visitor::onDamage)) {
      if (block.key.equals(key) && visitor.wants(block.fromUs, block.untilUs)) {
        ByteBuffer bytes = file.read(block.place);
        if (bytes == null) {
          visitor.onDamage(file.path().toString());
        } else {
          Blocks.unpack(bytes).forEach(visitor::visit);
        }
      }
    }
  }

  Map<String, Long> bytesByOwner() {
    return bytesByOwner;
  }

  /** Copies the blocks of all owners but one. */
  void copyWithout(String owner, Writer copy, Consumer<String> onDamage) throws IOException {
    for (Place page : pages.values()) {
      for (Block block : blocksIn(page, onDamage)) {
        ByteBuffer bytes = block.owner.equals(owner) ? null : file.read(block.place);
        if (bytes != null) {
          byte[] packed = new byte[bytes.remaining()];
          bytes.get(packed);
          copy.addBlock(block.key, block.owner, block.fromUs, block.untilUs, packed);
        }
      }
    }
  }

  private List<Block> blocksIn(Place page, Consumer<String> onDamage) throws IOException {
    ByteBuffer bytes = file.read(page);
    if (bytes == null) {
      onDamage.accept(file.path().toString());
      return List.of();
    }
    return WireReader.decode(bytes, in -> in.list(Block::read));
  }

  private Table readRoot(WireReader in) {
    fromUs = in.signed();
    untilUs = in.signed();
    for (int left = in.length(); left > 0; left--) {
      pages.put(in.text(), readPlace(in));
    }
    for (int left = in.length(); left > 0; left--) {
      bytesByOwner.put(in.text(), in.unsigned());
    }
    return this;
  }

  private byte[] root() {
    WireWriter out = new WireWriter().signed(fromUs).signed(untilUs);
    out.list(pages.entrySet(), (page, to) -> writePlace(page.getValue(), to.text(page.getKey())));
    out.list(bytesByOwner.entrySet(), (one, to) -> to.text(one.getKey()).unsigned(one.getValue()));
    return out.toBytes();
  }

  private static void writePlace(Place place, WireWriter out) {
    out.unsigned(place.offset()).unsigned(place.length());
  }

  private static Place readPlace(WireReader in) {
    return new Place(in.unsigned(), in.index());
  }

  /** Fills an empty file with entries, which must come in the order of their keys. */
  static final class Writer {
    private final Table table;
    private final List<Entry> run = new ArrayList<>();
    private final List<Block> page = new ArrayList<>();
    private int runBytes;
    private long syncedBytes;

    Writer(CheckedFile empty) {
      table = new Table(empty);
    }

    void add(Entry entry) throws IOException {
      if (!run.isEmpty()
          && (runBytes >= BLOCK_BYTES
              || !run.get(0).key().equals(entry.key())
              || !run.get(0).owner().equals(entry.owner()))) {
        endRun();
      }
      run.add(entry);
      runBytes += entry.bytes();
    }

    Table finish() throws IOException {
      endRun();
      endPage();
      Place root = table.file.add(table.root());
      table.file.add(
          ByteBuffer.allocate(TRAILER_BYTES).putLong(root.offset()).putInt(root.length()).array());
      table.file.flush();
      table.file.sync();
      return table;
    }

    private void endRun() throws IOException {
      if (!run.isEmpty()) {
        addBlock(
            run.get(0).key(),
            run.get(0).owner(),
            run.stream().mapToLong(Entry::fromUs).min().orElseThrow(),
            run.stream().mapToLong(Entry::untilUs).max().orElseThrow(),
            Blocks.pack(run));
        run.clear();
        runBytes = 0;
      }
    }

    private void addBlock(String key, String owner, long fromUs, long untilUs, byte[] packed)
        throws IOException {
      if (page.size() >= BLOCKS_PER_PAGE && !page.get(page.size() - 1).key.equals(key)) {
        endPage();
      }
      Place place = table.file.add(packed);
      page.add(new Block(key, owner, fromUs, untilUs, place));
      table.fromUs = Math.min(table.fromUs, fromUs);
      table.untilUs = Math.max(table.untilUs, untilUs);
      table.bytesByOwner.merge(owner, (long) place.length(), Long::sum);
      if (table.file.unwrittenBytes() >= BLOCK_BYTES) {
        table.file.flush();
      }
      if (table.file.size() >= syncedBytes + SYNC_BYTES) {
        table.file.sync();
        syncedBytes = table.file.size();
      }
    }

    private void endPage() {
      if (!page.isEmpty()) {
        byte[] bytes = new WireWriter().list(page, Block::write).toBytes();
        table.pages.put(page.get(0).key, table.file.add(bytes));
        page.clear();
      }
    }
  }
}
