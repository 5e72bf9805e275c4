package io.leeway.core.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.core.catalog.Catalog;
import io.leeway.core.catalog.CatalogReplica;
import io.leeway.core.catalog.Command.Adopt;
import io.leeway.core.catalog.Placement;
import io.leeway.core.catalog.Rosters;
import io.leeway.core.catalog.Seat;
import io.leeway.core.cluster.Fitness;
import io.leeway.core.cluster.Peers;
import io.leeway.core.evidence.Mirror;
import io.leeway.core.failure.FailureListener;
import io.leeway.core.link.Applications;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Directory;
import io.leeway.core.link.Frame;
import io.leeway.core.link.Heartbeat;
import io.leeway.core.link.Link;
import io.leeway.core.link.Pulse;
import io.leeway.core.link.Redirect;
import io.leeway.core.link.RelayHello;
import io.leeway.core.link.Rules;
import io.leeway.core.link.Spike;
import io.leeway.core.link.Spikes;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every relay that is connected: those of this coordinator's zones, and those to be sent on. */
public final class Switchboard {
  /** A relay whose owner seems dead is kept this long, since its zone is about to move. */
  private static final long HOLD_US = 1_000_000;

  /** One that cannot reach its owner is kept until a verdict can show that its zone is dark. */
  private static final long COMPLAINT_US = 2_000_000;

  private static final int SILENT_LEASES = 3;

  /** A poll that is only this late is left to send the heartbeats itself. */
  private static final long LATE_US = 50_000;

  /** Two are enough. Each is sent the whole roster, and all that the others hear of addresses. */
  private static final int MAX_RELAYS_PER_ZONE = 16;

  /** The rest of the coordinator, which is told what the active relays say. */
  public interface Listener extends FailureListener {
    void onSession(Mirror mirror);

    /** The mirror has already applied it. */
    void onDigest(Mirror mirror, Digest digest);

    void onSpikes(List<Spike> spikes);

    /** Whether any coordinator had a digest of the zone at the last verdict. */
    boolean wasHeard(Zone zone);
  }

  private final String self;
  private final long spreadUs;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Fitness fitness;
  private final Registrar registrar;
  private final Listener listener;
  private final Map<Link, Caller> callers = new LinkedHashMap<>();
  private final Set<Caller> unplaced = new LinkedHashSet<>();
  private final SortedMap<String, Post> posts = new TreeMap<>();
  private final SortedMap<Integer, Mirror> mirrors = new TreeMap<>();
  private final Set<String> adopting = new HashSet<>();
  private long heartbeatAtUs = Long.MIN_VALUE;
  private long reassuredAtUs = Long.MIN_VALUE;
  private Roster assignedRoster = Roster.EMPTY;
  private boolean unsettled;
  private long sessions;

  public Switchboard(
      String self,
      long spreadUs,
      CatalogReplica replica,
      Peers peers,
      Fitness fitness,
      Registrar registrar,
      Listener listener) {
    this.self = self;
    this.spreadUs = spreadUs;
    this.replica = replica;
    this.peers = peers;
    this.fitness = fitness;
    this.registrar = registrar;
    this.listener = listener;
  }

  public Collection<Post> posts() {
    return posts.values();
  }

  /** By zone number. */
  public Map<Integer, Mirror> mirrors() {
    return mirrors;
  }

  public void send(Mirror mirror, Frame frame) {
    Post post = posts.get(mirror.zone().name());
    if (post != null && post.mirror() == mirror) {
      post.send(frame);
    }
  }

  public void onFrame(Link link, Frame frame, TimeFix now) {
    long nowUs = now.monotonicUs();
    Caller caller = callers.get(link);
    if (caller == null) {
      if (frame instanceof RelayHello hello) {
        caller = new Caller(link, hello, nowUs);
        callers.put(link, caller);
        unplaced.add(caller);
        unsettled = true;
      } else {
        link.close();
      }
    } else if (frame instanceof Pulse pulse) {
      caller.onStamp(pulse.sentAtUs(), nowUs);
      caller.sendHeartbeat(now, fitness.trustsClock(), addresses());
    } else if (!unplaced.contains(caller)) {
      try {
        onPostFrame(postOf(caller), caller, frame, nowUs);
      } catch (MalformedMessageException e) {
        // The link counts it. The session ends now, since the frame may have been half applied.
        hangUp(caller);
        throw e;
      } catch (RuntimeException e) {
        hangUp(caller);
        listener.onFailure("handling a frame of zone " + caller.hello().zone(), e);
      }
    }
  }

  public void onClosed(Link link) {
    Caller caller = callers.remove(link);
    if (caller != null && !unplaced.remove(caller)) {
      postOf(caller).remove(caller);
      unsettled = true;
    }
  }

  /** The zones, their owners or the settings may have changed. */
  public void onCatalogChanged() {
    unsettled = true;
  }

  public void onRetired(List<String> sources) {
    posts.values().forEach(post -> post.forget(sources));
  }

  public void afterVerdict(long beatAtUs, long nowUs) {
    posts.values().forEach(post -> post.replaceIfUseless(beatAtUs, nowUs));
    unsettled = true;
  }

  /** Sends heartbeats, redirects and assignments, and returns when to be called again. */
  public long poll(TimeFix now, Roster roster) {
    long nowUs = now.monotonicUs();
    if (nowUs >= heartbeatAtUs) {
      heartbeatAtUs = nowUs + Heartbeat.INTERVAL_US;
      sendHeartbeats(now);
      unsettled = true;
    }
    if ((unsettled || roster != assignedRoster) && fitness.isLoaded()) {
      releaseZonesOfOthers();
      List.copyOf(unplaced).forEach(caller -> place(caller, nowUs));
      assign(roster, nowUs);
      unsettled = false;
    }
    return heartbeatAtUs;
  }

  /** Whether long work is keeping the next poll from sending heartbeats. */
  public boolean areHeartbeatsLate(long nowUs) {
    return nowUs > Math.max(heartbeatAtUs + LATE_US, reassuredAtUs + Heartbeat.INTERVAL_US);
  }

  /** Only sends heartbeats, so it may be called in the middle of any work. */
  public void reassureRelays(TimeFix now) {
    reassuredAtUs = now.monotonicUs();
    List<String> addresses = addresses();
    callers.values().forEach(caller -> caller.sendHeartbeat(now, fitness.trustsClock(), addresses));
  }

  private void onPostFrame(Post post, Caller caller, Frame frame, long nowUs) {
    if (frame instanceof Digest digest) {
      caller.onStamp(digest.sentAtUs(), nowUs);
      Mirror mirror = post.sessionOf(caller, digest.session());
      if (mirror != null) {
        mirror.apply(digest);
        post.onDigest(digest, nowUs);
        listener.onDigest(mirror, digest);
      }
    } else if (frame instanceof Rules rules) {
      Mirror mirror = post.sessionOf(caller, rules.session());
      if (mirror != null) {
        post.onRules(mirror, rules);
      }
    } else if (frame instanceof Directory directory) {
      post.onDirectory(caller, directory);
    } else if (frame instanceof Applications applications && fitness.isFit()) {
      registrar.onApplications(caller.hello().zone(), applications, nowUs);
    } else if (frame instanceof Spikes spikes) {
      Rosters rosters = replica.catalog().rosters();
      Zone zone = rosters.zoneNamed(caller.hello().zone());
      listener.onSpikes(
          spikes.spikes().stream()
              .filter(spike -> rosters.zoneOf(spike.source()) == zone && post.mayPassOnSpike(nowUs))
              .toList());
    }
  }

  private void sendHeartbeats(TimeFix now) {
    long nowUs = now.monotonicUs();
    boolean shedding = fitness.shouldShedRelays(nowUs);
    long silenceUs = SILENT_LEASES * replica.catalog().settings().rhythm().leaseUs();
    List<String> addresses = addresses();
    for (Caller caller : List.copyOf(callers.values())) {
      boolean stranded = !fitness.isLoaded() && nowUs - caller.arrivedAtUs() > HOLD_US;
      if (shedding || stranded || nowUs - caller.heardAtUs() > silenceUs) {
        hangUp(caller);
      } else {
        caller.sendHeartbeat(now, fitness.trustsClock(), addresses);
      }
    }
  }

  private void releaseZonesOfOthers() {
    Placement placement = replica.catalog().placement();
    for (Iterator<Post> owned = posts.values().iterator(); owned.hasNext(); ) {
      Post post = owned.next();
      if (!placement.owns(self, post.number())) {
        unplaced.addAll(post.relays());
        mirrors.remove(post.number());
        owned.remove();
      }
    }
  }

  private void place(Caller caller, long nowUs) {
    String name = caller.hello().zone();
    Zone zone = replica.catalog().rosters().zoneNamed(name);
    Seat owner = zone == null ? null : replica.catalog().placement().ownerOf(zone.number());
    if (zone == null && fitness.isFit()) {
      registrar.open(name);
    } else if (zone != null && owner != null && owner.id().equals(self)) {
      Post post =
          posts.computeIfAbsent(
              name, absent -> new Post(zone.number(), spreadUs, () -> ++sessions, nowUs));
      // A relay that lost power left its old link open.
      List.copyOf(post.relays()).stream()
          .filter(other -> other.hello().relay().equals(caller.hello().relay()))
          .forEach(this::hangUp);
      if (post.relays().size() < MAX_RELAYS_PER_ZONE) {
        unplaced.remove(caller);
        post.add(caller);
      } else {
        hangUp(caller);
      }
    } else if (zone != null && owner != null && hearsComplaint(caller, owner, nowUs)) {
      // Only a zone that is dark anyway: its other relay may have no trouble with the owner.
      if (!listener.wasHeard(zone) && adopting.add(name)) {
        replica.submit(
            "", new Adopt(self, owner.id(), zone.number()), outcome -> adopting.remove(name));
      }
    } else if (owner != null
        && (peers.isInTouch(owner.id(), nowUs) || nowUs - caller.arrivedAtUs() > HOLD_US)) {
      caller.link().send(new Redirect(owner.address()));
      hangUp(caller);
    }
  }

  private boolean hearsComplaint(Caller caller, Seat owner, long nowUs) {
    return caller.hello().unreachable().equals(owner.address())
        && nowUs - caller.arrivedAtUs() <= COMPLAINT_US
        && fitness.isFit()
        && replica.catalog().placement().isServing(self);
  }

  private void assign(Roster roster, long nowUs) {
    Catalog catalog = replica.catalog();
    assignedRoster = roster;
    for (Post post : posts.values()) {
      Zone zone = roster.versionOf(catalog.rosters().latest().zones().get(post.number()));
      boolean began = post.assign(zone, roster.metrics(), catalog.settings().rhythm(), nowUs);
      Mirror mirror = post.mirror();
      if (mirror == null) {
        mirrors.remove(post.number());
      } else if (began) {
        mirrors.put(post.number(), mirror);
        listener.onSession(mirror);
      }
    }
  }

  private void hangUp(Caller caller) {
    caller.link().close();
    onClosed(caller.link());
  }

  private Post postOf(Caller caller) {
    return requireNonNull(posts.get(caller.hello().zone()));
  }

  private List<String> addresses() {
    return replica.catalog().placement().seats().stream().map(Seat::address).toList();
  }
}
