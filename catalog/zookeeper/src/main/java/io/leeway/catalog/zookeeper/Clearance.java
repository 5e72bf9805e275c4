package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Fingerprints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator that has just started from using a catalog which may be on old disks, until
 * some witness has been heard. Its own {@code state_dir} may be as old.
 *
 * <p>Old disks begin a new epoch. So a coordinator that is cleared, and is then a witness itself,
 * empties a node in each epoch, and that clears any other at once. Until then the node lists the
 * zones whose relays have shown that they know nothing, since each coordinator hears only some.
 *
 * <p>The operator ends the wait by making a file. Methods block, and one thread calls them.
 */
public final class Clearance {
  private static final Logger LOG = LoggerFactory.getLogger(Clearance.class);
  private static final byte[] CLEARED = {};
  private static final int ZONES_NAMED = 5;

  private final Ensemble ensemble;
  private final HistoryCheck historyCheck;
  private final Path waiver;
  private final Runnable onGiven;
  private volatile boolean isGiven;
  private volatile boolean isRecorded;
  private volatile List<String> awaitedZones = List.of();

  Clearance(Ensemble ensemble, HistoryCheck historyCheck, Path waiver, Runnable onGiven) {
    this.ensemble = ensemble;
    this.historyCheck = historyCheck;
    this.waiver = waiver;
    this.onGiven = onGiven;
  }

  /** Any thread may call this. */
  public boolean isGiven() {
    return isGiven;
  }

  /** Returns whom it waits for, in words for the operator, or null. Any thread may call this. */
  public @Nullable String problem() {
    List<String> zones = awaitedZones;
    return zones.isEmpty()
        ? null
        : ("it waits for a relay of zone %s%s, which may have seen writes that the catalog has lost."
                + " If the catalog's disks are current, create the file %s")
            .formatted(
                String.join(", ", zones.subList(0, Math.min(zones.size(), ZONES_NAMED))),
                zones.size() > ZONES_NAMED ? " and others" : "",
                waiver);
  }

  /** Lets the catalog be used, at the word of a witness. */
  public void give() {
    isGiven = true;
    awaitedZones = List.of();
    onGiven.run();
  }

  /**
   * Does what is due.
   *
   * @param heard the zones of the relays that have shown this coordinator no position
   * @param zones gives all that have relays, by the entries that have been delivered
   * @throws IOException if the catalog is out of reach
   */
  public void review(Set<String> heard, Supplier<List<String>> zones)
      throws IOException, InterruptedException {
    try {
      if (!isGiven && historyCheck.history().isKnown()) {
        giveIfDeserved(heard, zones);
      }
      if (isGiven && !isRecorded) {
        isRecorded = true;
        record();
      }
    } catch (KeeperException e) {
      isRecorded = false;
      throw new IOException(e);
    }
  }

  /** An election ends every session, and a new one opens only if the catalog has lost nothing. */
  void onSessionOpened() {
    isRecorded = false;
  }

  private void giveIfDeserved(Set<String> heard, Supplier<List<String>> zones)
      throws KeeperException, InterruptedException {
    long zxid = call(Request.write(Nodes.ROOT, CLEARED, Nodes.ANY_VERSION)).getMzxid();
    if (call(Request.find(Nodes.CLEARED, null)).isEmpty()) {
      // The catalog is new, or of a release whose relays have all been restarted since.
      give();
      return;
    }
    Request.Content node = call(Request.read(Nodes.CLEARED));
    boolean isOfThisEpoch =
        ZxidUtils.getEpochFromZxid(node.stat().getMzxid()) >= ZxidUtils.getEpochFromZxid(zxid);
    if (isOfThisEpoch && node.data().length == 0) {
      give();
      return;
    }
    Set<Long> hashes = isOfThisEpoch ? decode(node.data()) : new HashSet<>();
    if (hashes.addAll(heard.stream().map(Clearance::hashOf).toList())) {
      call(Request.write(Nodes.CLEARED, encode(hashes), node.stat().getVersion()));
    }
    long delivered = historyCheck.deliveredIndex();
    if (call(Request.confirmation(delivered)) <= delivered) {
      awaitedZones = zones.get().stream().filter(zone -> !hashes.contains(hashOf(zone))).toList();
      if (awaitedZones.isEmpty()) {
        give();
      } else if (Files.exists(waiver)) {
        LOG.warn("Going on at the operator's word, without a witness of the catalog");
        give();
      }
    }
  }

  private void record() throws KeeperException, InterruptedException {
    try {
      call(Request.write(Nodes.CLEARED, CLEARED, Nodes.ANY_VERSION));
    } catch (KeeperException.NoNodeException e) {
      call(Request.create(Nodes.CLEARED, CLEARED, CreateMode.PERSISTENT));
    }
  }

  private <T> T call(Request<T> request) throws KeeperException, InterruptedException {
    return Request.await(ensemble.call(request));
  }

  private static long hashOf(String zone) {
    return Fingerprints.of(zone.getBytes(UTF_8));
  }

  private static byte[] encode(Set<Long> hashes) {
    ByteBuffer out = ByteBuffer.allocate(hashes.size() * Long.BYTES);
    hashes.forEach(out::putLong);
    return out.array();
  }

  private static Set<Long> decode(byte[] data) {
    Set<Long> hashes = new HashSet<>();
    for (ByteBuffer in = ByteBuffer.wrap(data); in.hasRemaining(); ) {
      hashes.add(in.getLong());
    }
    return hashes;
  }
}
