package io.leeway.core.coordinator;

import io.leeway.core.admission.Admission;
import io.leeway.core.admission.Capacity;
import io.leeway.core.admission.QueryBudget;
import io.leeway.core.allocation.Allocator;
import io.leeway.core.allocation.Planner;
import io.leeway.core.answer.Audience;
import io.leeway.core.catalog.Catalog;
import io.leeway.core.catalog.CatalogLog;
import io.leeway.core.catalog.CatalogReplica;
import io.leeway.core.catalog.Command;
import io.leeway.core.catalog.Command.Announce;
import io.leeway.core.catalog.Command.DeclareHeap;
import io.leeway.core.catalog.Command.DeleteQuery;
import io.leeway.core.catalog.Command.Evict;
import io.leeway.core.catalog.Command.PutQuery;
import io.leeway.core.catalog.Command.Refuse;
import io.leeway.core.catalog.Command.Reinstate;
import io.leeway.core.catalog.Command.Retire;
import io.leeway.core.catalog.Placement;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.cluster.Fitness;
import io.leeway.core.cluster.Peers;
import io.leeway.core.cluster.Succession;
import io.leeway.core.evidence.Mirror;
import io.leeway.core.explain.Inquiries;
import io.leeway.core.failure.FailureListener;
import io.leeway.core.link.Census;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Frame;
import io.leeway.core.link.Inquiry;
import io.leeway.core.link.Link;
import io.leeway.core.link.Partial;
import io.leeway.core.link.PeerHeartbeat;
import io.leeway.core.link.PeerHello;
import io.leeway.core.link.Refresh;
import io.leeway.core.link.Sightings;
import io.leeway.core.link.Spike;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Zone;
import io.leeway.core.round.Attendance;
import io.leeway.core.round.Bulletin;
import io.leeway.core.round.Lookout;
import io.leeway.core.round.OutlierBook;
import io.leeway.core.round.Rounds;
import io.leeway.core.round.Surroundings;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.TermBook;
import io.leeway.core.zone.Registrar;
import io.leeway.core.zone.Switchboard;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Machine;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.WallClock;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Owns some zones, allocates their filters, and answers every query. It keeps nothing on disk: what
 * must last is in the catalog, and the rest is told again by the relays.
 *
 * <p>Each beat has two halves. Until the verdict it turns evidence into answers ({@link Rounds}).
 * After it come the things that could cost an answer at any other time: moving zones, replacing
 * relays, and changing filters ({@link Planner}). Clients deal with its {@link Desk}.
 */
public final class Coordinator implements Machine, Link.Listener {

  private final CoordinatorConfig config;
  private final Clock clock;
  private final FailureListener failures;
  private final WallClock wallClock;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Fitness fitness;
  private final Succession succession;
  private final Registrar registrar;
  private final Switchboard switchboard;
  private final SignsOfLife signsOfLife;
  private final QueryBudget budget;
  private final TermBook book;
  private final Bulletin bulletin;
  private final Rounds rounds;
  private final OutlierBook outliers = new OutlierBook();
  private final LeaseChangeTimer leaseChangeTimer;
  private final Lookout lookout;
  private final Planner planner;
  private final Inquiries inquiries;
  private final Desk desk;
  private long tidiedBeatUs = Long.MIN_VALUE;

  public Coordinator(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Link.Dialer dialer,
      CatalogLog log,
      Audience audience,
      FailureListener failures) {
    Wiring wiring = new Wiring();
    Announce announcement = new Announce(config.id(), config.address(), config.httpAddress());
    this.config = config;
    this.clock = clock;
    this.failures = failures;
    this.wallClock = new WallClock(clock, config.clockErrorUs());
    this.replica = new CatalogReplica(log, clock, random, wiring);
    this.peers = new Peers(config.id(), dialer);
    this.fitness = new Fitness(replica, peers, config.clockErrorUs());
    this.succession = new Succession(announcement, replica, peers, fitness);
    this.registrar = new Registrar(replica, clock.monotonicUs());
    this.switchboard =
        new Switchboard(config.id(), config.spreadUs(), replica, peers, fitness, registrar, wiring);
    this.signsOfLife = new SignsOfLife(clock, wallClock, peers, fitness, switchboard);
    this.budget = new QueryBudget(capacity(), wiring::onProgress);
    this.book = new TermBook(budget);
    this.bulletin = new Bulletin(audience);
    this.rounds = new Rounds(wiring, book, bulletin);
    this.leaseChangeTimer = new LeaseChangeTimer(replica);
    this.lookout = new Lookout(book, audience);
    this.planner = new Planner(config.allocator(), book, failures);
    this.inquiries = new Inquiries(wiring, peers, random);
    this.desk =
        new Desk(
            config.id(),
            wallClock,
            replica,
            new Admission(replica, budget),
            peers,
            fitness,
            switchboard,
            book,
            bulletin,
            rounds,
            inquiries);
  }

  public Desk desk() {
    return desk;
  }

  public CatalogLog.Listener logListener() {
    return replica;
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    TimeFix now = wallClock.read();
    String peer = peers.senderOn(link);
    if (peer == null) {
      if (frame instanceof PeerHello hello) {
        peers.onHello(link, hello);
      } else {
        switchboard.onFrame(link, frame, now);
      }
    } else if (frame instanceof PeerHeartbeat heartbeat) {
      // A clock on probation agrees with anyone, and would emerge from it with their blessing.
      peers.onHeartbeat(peer, heartbeat, wallClock.atFaceValue());
    } else if (frame instanceof Partial partial) {
      rounds.onPartial(peer, partial, now);
    } else if (frame instanceof Refresh refresh) {
      rounds.onRefresh(refresh, now);
    } else if (frame instanceof Sightings sightings) {
      notice(sightings.spikes());
    } else if (frame instanceof Inquiry inquiry) {
      inquiries.onInquiry(peer, inquiry, rounds.rosterInFocus(now), now);
    } else if (frame instanceof Census census) {
      inquiries.onCensus(peer, census);
    }
    signsOfLife.onStep();
  }

  @Override
  public void onClosed(Link link) {
    peers.onClosed(link);
    switchboard.onClosed(link);
  }

  @Override
  public long poll() {
    TimeFix now = wallClock.read();
    signsOfLife.onPoll(now.monotonicUs());
    long nextUs = fitness.poll(now);
    nextUs =
        Math.min(
            nextUs, peers.poll(now, fitness.mayKeepZones(now.monotonicUs()), rounds::ownPartials));
    nextUs = Math.min(nextUs, rounds.poll(now));
    maybeTidy(now);
    succession.poll(now);
    Roster roster = rounds.rosterInFocus(now);
    nextUs = Math.min(nextUs, switchboard.poll(now, roster));
    nextUs = Math.min(nextUs, planner.poll(now, rhythm(), roster, switchboard.posts()));
    nextUs = Math.min(nextUs, leaseChangeTimer.poll(now));
    nextUs = Math.min(nextUs, inquiries.poll(now.monotonicUs()));
    return Math.min(nextUs, replica.poll(now.time().earliestUs()));
  }

  /** Once a beat, just after its verdict. */
  private void maybeTidy(TimeFix now) {
    long beatUs = rhythm().beatAtOrBefore(now.time().earliestUs());
    if (beatUs == tidiedBeatUs || !Succession.isQuiet(now, rhythm())) {
      return;
    }
    tidiedBeatUs = beatUs;
    desk.onQuiet();
    maybeDeclareHeap();
    if (fitness.isFit()) {
      switchboard.afterVerdict(now.monotonicBefore(beatUs), now.monotonicUs());
      Attendance attendance = rounds.attendance();
      List<Zone> owned =
          attendance.roster().zones().stream()
              .filter(zone -> replica.catalog().placement().owns(config.id(), zone.number()))
              .toList();
      registrar.retireTheDead(owned, attendance, now.monotonicUs());
    }
  }

  private void maybeDeclareHeap() {
    Placement placement = replica.catalog().placement();
    if (placement.seat(config.id()) != null
        && placement.heapBytes().getOrDefault(config.id(), 0L) != config.heapBytes()) {
      replica.propose(new DeclareHeap(config.id(), config.heapBytes()));
    }
  }

  private Capacity capacity() {
    return Capacity.of(replica.catalog().placement(), config.heapBytes());
  }

  private List<Spike> notice(List<Spike> spikes) {
    try {
      return fitness.isFit()
          ? lookout.onSpikes(spikes, replica.catalog().rosters(), clock.monotonicUs())
          : List.of();
    } catch (RuntimeException e) {
      failures.onFailure("making notices", e);
      return List.of();
    }
  }

  private Rhythm rhythm() {
    return replica.catalog().settings().rhythm();
  }

  private void syncQuery(String id) {
    StandingQuery query = replica.catalog().queries().get(id);
    if (query != null) {
      LiveQuery live = book.put(query);
      book.findMembers(live);
      rounds.onQueryChanged(live, clock.monotonicUs());
    } else if (book.remove(id)) {
      bulletin.delete(id);
    }
  }

  /** Carries each part's news to the others, so that none need know more than it uses. */
  private final class Wiring
      implements CatalogReplica.Observer, Switchboard.Listener, Surroundings {
    @Override
    public void onApplied(Command command) {
      if (command instanceof PutQuery put) {
        syncQuery(put.id());
      } else if (command instanceof Reinstate backup) {
        backup.queries().forEach(query -> syncQuery(query.id()));
      } else if (command instanceof DeleteQuery delete) {
        syncQuery(delete.id());
      } else if (!(command instanceof Refuse)) {
        budget.setCapacity(capacity());
        peers.sync(replica.catalog().placement(), clock.monotonicUs());
        switchboard.onCatalogChanged();
      }
      if (command instanceof Announce announce) {
        succession.onAnnounced(announce.coordinator(), clock.monotonicUs());
      } else if (command instanceof Evict) {
        succession.onEviction(clock.monotonicUs());
      } else if (command instanceof Retire retire) {
        switchboard.onRetired(retire.sources());
      }
    }

    @Override
    public void onReplaced() {
      budget.setCapacity(capacity());
      book.admit(replica.catalog().rosters().latest());
      List.copyOf(book.queryIds()).forEach(Coordinator.this::syncQuery);
      replica.catalog().queries().keySet().forEach(Coordinator.this::syncQuery);
      peers.sync(replica.catalog().placement(), clock.monotonicUs());
      switchboard.onCatalogChanged();
    }

    @Override
    public void onProgress() {
      signsOfLife.onStep();
    }

    @Override
    public void onSession(Mirror mirror) {
      rounds.onSession(mirror, wallClock.read());
      planner.onSession();
      onProgress();
    }

    @Override
    public void onDigest(Mirror mirror, Digest digest) {
      rounds.onDigest(mirror, digest, wallClock.read());
    }

    @Override
    public void onSpikes(List<Spike> spikes) {
      List<Spike> noticed = notice(spikes);
      if (!noticed.isEmpty()) {
        peers.broadcast(new Sightings(noticed));
      }
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      failures.onFailure(work, failure);
    }

    @Override
    public boolean wasHeard(Zone zone) {
      return rounds.attendance().wasHeard(zone);
    }

    @Override
    public String self() {
      return config.id();
    }

    @Override
    public Catalog catalog() {
      return replica.catalog();
    }

    @Override
    public void whenCurrent(Consumer<Boolean> done) {
      replica.whenCurrent(done);
    }

    @Override
    public OutlierBook outliers() {
      return outliers;
    }

    @Override
    public boolean trustsClock() {
      return fitness.trustsClock();
    }

    @Override
    public boolean isHandingOver() {
      return succession.isHandingOver(clock.monotonicUs());
    }

    @Override
    public Map<Integer, Mirror> mirrors() {
      return switchboard.mirrors();
    }

    @Override
    public void sendToRelay(Mirror mirror, Frame frame) {
      switchboard.send(mirror, frame);
    }

    @Override
    public void sendToPeers(Frame frame) {
      peers.broadcast(frame);
    }

    @Override
    public long spreadUs() {
      return config.spreadUs();
    }

    @Override
    public boolean poolsSums() {
      return config.allocator() == Allocator.POOLED;
    }
  }
}
