package io.leeway.server;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.zookeeper.ZooKeeperLog;
import io.leeway.link.CatalogPosition;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.Signatures;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the relays witnesses of the catalog, since they outlast a rollback of every disk. A relay
 * shows the {@link CatalogPosition} that it keeps. If the catalog has lost that, the log is told.
 * Otherwise the relay is sent later positions, in turn with the others. A coordinator shows its own
 * position to each peer that dials it, since it may be unable to reach the catalog itself.
 *
 * <p>Frames come on the coordinator's thread. Positions are checked and signed on a thread of its
 * own, since that waits for the catalog.
 */
final class Witnesses implements Link.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

  /** One relay is sent a position in each turn, so the traffic does not grow with the fleet. */
  private static final long TURN_MS = 100;

  /** Nobody is told of a link that the coordinator closes, so one that is this quiet is dropped. */
  private static final long QUIET_US = 120_000_000;

  private static final class Witness {
    CatalogPosition kept = CatalogPosition.NONE;
    long heardAtUs = Clock.SYSTEM.monotonicUs();
  }

  private final Link.Listener coordinator;
  private final Executor coordinatorThread;
  private final ZooKeeperLog log;
  private final WitnessWait wait;
  private final @Nullable Signatures signatures;
  private final Thread thread = new Thread(this::run, "catalog-witnesses");
  private final Map<Link, CatalogPosition> unchecked = new ConcurrentHashMap<>();

  /** The next to be told comes first. It belongs to the coordinator's thread. */
  private final Map<Link, Witness> inTurn = new LinkedHashMap<>();

  /**
   * By relay's link. The map is weak, since nobody is told of a link that the coordinator closes.
   */
  private final Map<Link, String> zones = Collections.synchronizedMap(new WeakHashMap<>());

  /** Whether some witness may lack the latest position. */
  private volatile boolean isAnyBehind;

  // Only its own thread writes these.
  private volatile CatalogPosition latest = CatalogPosition.NONE;
  private Object signedUnder = "";

  Witnesses(
      Link.Listener coordinator,
      Executor coordinatorThread,
      ZooKeeperLog log,
      WitnessWait wait,
      @Nullable Credentials credentials) {
    this.coordinator = coordinator;
    this.coordinatorThread = coordinatorThread;
    this.log = log;
    this.wait = wait;
    this.signatures =
        credentials == null ? null : new Signatures(credentials, "leeway catalog position");
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    if (frame instanceof CatalogPosition shown) {
      unchecked.put(link, shown);
      return;
    } else if (frame instanceof RelayHello hello) {
      zones.put(link, hello.zone());
    } else if (frame instanceof PeerHello && !latest.position().isEmpty()) {
      link.send(latest);
    }
    Witness witness = inTurn.get(link);
    if (witness != null) {
      witness.heardAtUs = Clock.SYSTEM.monotonicUs();
    }
    coordinator.onFrame(link, frame);
  }

  @Override
  public void onClosed(Link link) {
    inTurn.remove(link);
    unchecked.remove(link);
    coordinator.onClosed(link);
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(TURN_MS);
        checkShown();
        wait.poll();
        // A relay would pass for a witness if it were told a position that nobody has cleared.
        if (wait.isOver() && (signLatest() || isAnyBehind)) {
          CatalogPosition position = latest;
          coordinatorThread.execute(() -> tellNext(position));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A relay whose position is lost is sent no other, so that it can show that one again. */
  private void checkShown() throws InterruptedException {
    Map<Link, CatalogPosition> shown = Map.copyOf(unchecked);
    if (shown.isEmpty()) {
      return;
    }
    Set<String> lost;
    try {
      lost = log.findLost(shown.values().stream().map(CatalogPosition::position).collect(toSet()));
    } catch (IOException e) {
      LOG.debug("The relays' positions cannot be checked yet", e);
      return;
    }
    Map<Link, CatalogPosition> sound = new HashMap<>();
    shown.forEach(
        (link, position) -> {
          unchecked.remove(link, position);
          if (lost.contains(position.position()) && isAuthentic(position)) {
            LOG.warn("A relay or a peer has seen a write that the catalog seems to lack");
            log.demand(position.position());
          } else {
            sound.put(link, position);
          }
        });
    // One position must not clear a catalog that another is about to have marked.
    boolean mayClear = sound.size() == shown.size();
    sound.forEach((link, position) -> onSound(link, position, mayClear));
  }

  private void onSound(Link link, CatalogPosition shown, boolean mayClear) {
    String zone = zones.get(link);
    if (!wait.isOver() && mayClear && log.isOfThisHistory(shown.position()) && isAuthentic(shown)) {
      wait.onWitness();
    } else if (zone != null) {
      wait.onRelayWithoutPosition(zone);
    }
    if (zone != null) {
      coordinatorThread.execute(() -> add(link));
    }
  }

  private boolean isAuthentic(CatalogPosition shown) {
    return signatures == null
        || signatures.isSignedBy(Role.COORDINATOR, shown.position(), shown.signature());
  }

  /** Returns whether there is a new position, or a new key to sign the same one with. */
  private boolean signLatest() {
    String position = log.position();
    Object edition = signatures == null ? "" : signatures.credentials().edition();
    if (position.equals(latest.position()) && edition.equals(signedUnder)) {
      return false;
    }
    signedUnder = edition;
    latest = new CatalogPosition(position, signatures == null ? "" : signatures.sign(position));
    return true;
  }

  private void add(Link link) {
    inTurn.putIfAbsent(link, new Witness());
    isAnyBehind = true;
  }

  private void tellNext(CatalogPosition position) {
    long nowUs = Clock.SYSTEM.monotonicUs();
    inTurn.values().removeIf(witness -> nowUs - witness.heardAtUs > QUIET_US);
    List<Map.Entry<Link, Witness>> behind =
        inTurn.entrySet().stream()
            .filter(entry -> !entry.getValue().kept.equals(position))
            .limit(2)
            .toList();
    isAnyBehind = behind.size() > 1;
    if (!behind.isEmpty() && !position.position().isEmpty()) {
      Link link = behind.get(0).getKey();
      Witness witness = behind.get(0).getValue();
      witness.kept = position;
      inTurn.remove(link);
      inTurn.put(link, witness);
      link.send(position);
    }
  }
}
