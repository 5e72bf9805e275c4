package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.Request.await;

import io.leeway.catalog.state.Fingerprints;
import io.leeway.catalog.zookeeper.Nodes.Volume;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * Stores and fetches snapshots, and drops what they replace. Methods block.
 *
 * <p>A snapshot is written as chunks under a name of its own, and comes into force by one
 * compare-and-set that only ever raises the index. Only what the snapshot in force covers is
 * dropped. So a writer may die at any step and writers may race, and the worst outcome is unused
 * chunks, which the next writer deletes. A reader whose chunks vanish starts again with the newer
 * snapshot.
 */
final class Snapshots {
  /** A session breaks if one reply takes 4 s, and a lossy link carries about this much in one. */
  private static final int CHUNK_BYTES = 64 * 1024;

  /** Kept behind a snapshot, so that a reader that is a moment late need not fetch it. */
  static final int SPARE_ENTRIES = 128;

  /** Fewer are kept if they are large, since ZooKeeper holds them in memory. */
  private static final long SPARE_BYTES = 2 << 20;

  private static final int DELETIONS_AT_ONCE = 256;

  record Snapshot(long index, byte[] state) {}

  record Fetched(Manifest manifest, byte[] state) {}

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, CHUNK_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  /** Cuts what is written into chunks at once, so that a large snapshot is not copied again. */
  private static final class Chunks extends OutputStream {
    final List<byte[]> all = new ArrayList<>();
    private final ByteBuffer last = ByteBuffer.allocate(CHUNK_BYTES);

    @Override
    public void write(int octet) {
      write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int done = 0; done < length; ) {
        int some = Math.min(length - done, last.remaining());
        last.put(bytes, from + done, some);
        done += some;
        if (!last.hasRemaining()) {
          endChunk();
        }
      }
    }

    @Override
    public void close() {
      if (last.position() > 0) {
        endChunk();
      }
    }

    private void endChunk() {
      all.add(Arrays.copyOf(last.array(), last.position()));
      last.clear();
    }
  }

  private final Ensemble ensemble;

  Snapshots(Ensemble ensemble) {
    this.ensemble = ensemble;
  }

  /** Fetches the snapshot in force at a member that has reached the given entry. */
  Fetched fetch(long index) throws KeeperException, InterruptedException, IOException {
    Manifest manifest =
        Manifest.decode(await(ensemble.callMemberWith(index, Request.read(Nodes.SNAPSHOT))).data());
    if (manifest.index() < index) {
      throw new IOException("this member has no snapshot that covers entry " + index);
    }
    List<CompletableFuture<Request.Content>> chunks =
        IntStream.range(0, manifest.chunks())
            .mapToObj(
                chunk -> ensemble.transferPart(index, Request.read(manifest.chunkPath(chunk))))
            .toList();
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (CompletableFuture<Request.Content> chunk : chunks) {
      packed.write(await(chunk).data());
    }
    try (InputStream in =
        new GZIPInputStream(new ByteArrayInputStream(packed.toByteArray()), CHUNK_BYTES)) {
      return new Fetched(manifest, in.readAllBytes());
    }
  }

  /** Takes an outline that reaches the snapshot's index. */
  void store(Snapshot snapshot, Outline outline)
      throws KeeperException, InterruptedException, IOException {
    if (manifestInForce().index() < snapshot.index()) {
      publish(writeChunks(snapshot, outline));
    }
    Manifest inForce = manifestInForce();
    try {
      dropEntriesUpTo(inForce.index() - spareEntriesUpTo(inForce.index()));
      dropChunksReplacedBy(inForce);
    } catch (KeeperException.NoNodeException e) {
      // Another coordinator is clearing up. Whatever it leaves goes with the next snapshot.
    }
  }

  private Manifest manifestInForce() throws KeeperException, InterruptedException {
    return Manifest.decode(await(ensemble.call(Request.read(Nodes.SNAPSHOT))).data());
  }

  private Manifest writeChunks(Snapshot snapshot, Outline outline)
      throws KeeperException, InterruptedException, IOException {
    List<byte[]> packed = pack(snapshot.state());
    int chunks = packed.size();
    Manifest manifest = describe(snapshot.index(), chunks, outline);
    Deque<CompletableFuture<String>> writes = new ArrayDeque<>();
    for (int chunk = 0; chunk < chunks; chunk++) {
      byte[] data = packed.get(chunk);
      String path = manifest.chunkPath(chunk);
      writes.add(ensemble.transfer(0, Request.create(path, data, CreateMode.PERSISTENT)));
      awaitAllBut(Ensemble.PARTS_AT_ONCE - 1, writes);
    }
    awaitAllBut(0, writes);
    return manifest;
  }

  private Manifest describe(long index, int chunks, Outline outline)
      throws KeeperException, InterruptedException {
    String author = UUID.randomUUID().toString();
    try {
      Request.Content last =
          await(ensemble.callMemberWith(index, Request.read(Nodes.entry(index))));
      Stat made = last.stat();
      return new Manifest(
          index,
          author,
          chunks,
          made.getCzxid(),
          made.getCtime(),
          Fingerprints.of(last.data()),
          outline.text());
    } catch (KeeperException.NoNodeException e) {
      // Another coordinator has dropped the entry, so its later snapshot stays in force.
      return new Manifest(index, author, chunks, 0, 0, Fingerprints.UNKNOWN, outline.text());
    }
  }

  private static void awaitAllBut(int left, Deque<CompletableFuture<String>> writes)
      throws KeeperException, InterruptedException {
    while (writes.size() > left) {
      try {
        await(writes.remove());
      } catch (KeeperException.NodeExistsException e) {
        // Nobody else uses this name, so it was the same request, through another member.
      }
    }
  }

  /** Gzip also brings a checksum, which covers the cutting and joining of chunks. */
  private static List<byte[]> pack(byte[] state) throws IOException {
    Chunks packed = new Chunks();
    try (OutputStream out = new QuickGzip(packed)) {
      out.write(state);
    }
    return packed.all;
  }

  private void publish(Manifest manifest) throws KeeperException, InterruptedException {
    while (true) {
      Request.Content current = await(ensemble.call(Request.read(Nodes.SNAPSHOT)));
      if (Manifest.decode(current.data()).index() >= manifest.index()) {
        return;
      }
      try {
        await(
            ensemble.call(
                Request.write(Nodes.SNAPSHOT, manifest.encode(), current.stat().getVersion())));
        return;
      } catch (KeeperException.BadVersionException e) {
        // Someone else published first: see whether ours is still the newer.
      }
    }
  }

  private int spareEntriesUpTo(long lastIndex) throws KeeperException, InterruptedException {
    long firstIndex = firstIndexIn(Volume.of(lastIndex));
    List<CompletableFuture<Stat>> newestFirst =
        LongStream.iterate(lastIndex, index -> index >= firstIndex, index -> index - 1)
            .limit(SPARE_ENTRIES)
            .mapToObj(index -> ensemble.callMemberWith(index, Request.stat(Nodes.entry(index))))
            .toList();
    long bytes = 0;
    for (int spare = 0; spare < newestFirst.size(); spare++) {
      bytes += await(newestFirst.get(spare)).getDataLength();
      if (bytes > SPARE_BYTES) {
        return spare;
      }
    }
    return newestFirst.size();
  }

  private void dropEntriesUpTo(long lastIndex) throws KeeperException, InterruptedException {
    for (Volume volume = new Volume(0);
        volume.entriesBefore() < lastIndex;
        volume = volume.next()) {
      dropEntries(firstIndexIn(volume), Math.min(lastIndex, volume.end()));
    }
  }

  private long firstIndexIn(Volume volume) throws KeeperException, InterruptedException {
    return volume.firstIndex(await(ensemble.call(Request.stat(volume.path()))));
  }

  private void dropEntries(long firstIndex, long lastIndex)
      throws KeeperException, InterruptedException {
    for (long from = firstIndex; from <= lastIndex; from += DELETIONS_AT_ONCE) {
      long to = Math.min(lastIndex, from + DELETIONS_AT_ONCE - 1);
      List<String> paths = LongStream.rangeClosed(from, to).mapToObj(Nodes::entry).toList();
      await(ensemble.call(Request.delete(paths)));
    }
  }

  private void dropChunksReplacedBy(Manifest inForce) throws KeeperException, InterruptedException {
    for (String chunk : await(ensemble.call(Request.children(Nodes.SNAPSHOT)))) {
      if (inForce.replaces(chunk)) {
        await(ensemble.call(Request.delete(List.of(Nodes.SNAPSHOT + "/" + chunk))));
      }
    }
  }
}
