package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.evidence.SummaryReader;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHeartbeat;
import io.leeway.model.keyed.Combination;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.SharingTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The peers of a {@link LoneCoordinator}. Each sends it a partial, feedback or moves whenever it is
 * sent one, and of a like size, so the real coordinator receives about as much as it sends.
 */
final class StandInPeers {
  private final RestOfFleet rest;
  private final Timeline timeline;
  private final String real;
  private final List<StandIn> standIns = new ArrayList<>();
  private final Map<Long, ResolvedTerm> terms = new LinkedHashMap<>();
  private final Set<Long> subscribed = new LinkedHashSet<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long beatUs;
  private Roster roster = Roster.EMPTY;

  StandInPeers(World world, RestOfFleet rest, int count, long clockErrorUs) {
    this.rest = rest;
    this.timeline = world.timeline();
    this.real = world.coordinators().get(0).config().id();
    for (int index = 0; index < count; index++) {
      standIns.add(new StandIn(world, index, clockErrorUs));
    }
  }

  List<CoordinatorConfig> configs() {
    return standIns.stream().map(standIn -> standIn.host.config()).toList();
  }

  List<String> ids() {
    return configs().stream().map(CoordinatorConfig::id).toList();
  }

  /** Takes a query, and the index of the peer at which it is watched, or else -1. */
  void add(StandingQuery query, int watchedAt) {
    for (Term term : query.query().expression().terms()) {
      terms.computeIfAbsent(
          term.key(),
          key -> new ResolvedTerm(term, rest.replica().scanner().retain(term.selector())));
      StandIn home = standIns.get(Math.floorMod(term.key(), standIns.size()));
      home.atHome.add(terms.get(term.key()));
      home.wanted.add(term.key());
      if (watchedAt >= 0) {
        standIns.get(watchedAt).wanted.add(term.key());
      }
    }
  }

  void start() {
    standIns.forEach(standIn -> standIn.host.start());
  }

  private BitSet zonesOf(String owner) {
    BitSet zones = new BitSet();
    roster
        .zones()
        .forEach(
            zone ->
                zones.set(zone.number(), rest.catalog().placement().owns(owner, zone.number())));
    return zones;
  }

  /** Returns whether a partial is of the latest beat, to which it may be the first to turn. */
  private boolean turnTo(Partial partial) {
    Roster ofInstant = rest.catalog().rosters().at(partial.instantUs());
    if (partial.instantUs() > beatUs
        && Timetable.DEFAULT.isBeat(partial.instantUs())
        && ofInstant != null) {
      beatUs = partial.instantUs();
      roster = ofInstant;
      rest.onBeat(roster);
    }
    return partial.instantUs() == beatUs;
  }

  private final class StandIn implements CoordinatorHost.StandIn {
    /** A max or a quantile has news for its planners at about one beat in so many. */
    private static final int BEATS_PER_NEWS = 3;

    private final String id;
    private final CoordinatorHost host;
    private final WallClock clock;
    private final Set<Long> wanted = new LinkedHashSet<>();
    private final Set<ResolvedTerm> atHome = new LinkedHashSet<>();
    private final Set<ResolvedTerm> told = new HashSet<>();
    private final BitSet covered = new BitSet();
    private final Peers peers;
    private final SummaryReader reader = new SummaryReader();
    private Summaries summaries = new Summaries();
    private long coveredBeatUs;

    StandIn(World world, int index, long clockErrorUs) {
      this.id = "peer" + index;
      this.host = world.addStandIn(id, clockErrorUs, this);
      this.clock = new WallClock(host.clock(), host.config().clockError());
      this.peers = new Peers(id, host::dial);
    }

    @Override
    public long poll() {
      TimeFix now = clock.read();
      if (peers.ids().isEmpty()) {
        peers.sync(rest.catalog().placement(), now.monotonicUs());
      }
      return peers.poll(
          now,
          true,
          peer ->
              peer.equals(real)
                  ? List.of(
                      new Subscription(Subscription.Kind.ONLY, List.copyOf(wanted), List.of()))
                  : List.of());
    }

    @Override
    public void onFrame(Link link, Frame frame) {
      String sender = peers.senderOn(link);
      if (frame instanceof PeerHello hello) {
        peers.onHello(link, hello);
      } else if (frame instanceof PeerHeartbeat heartbeat && sender != null) {
        peers.onHeartbeat(sender, heartbeat, clock.wallClockOnly());
      } else if (frame instanceof RelayHeartbeat heartbeat) {
        link.send(new Heartbeat(new Echo(heartbeat.sentAtUs(), 0, clock.read().time())));
      } else if (frame instanceof Subscription subscription) {
        subscribed.addAll(subscription.added());
        subscription.removed().forEach(subscribed::remove);
      } else if (frame instanceof Partial encoded) {
        Partial partial = encoded.decodedBy(reader);
        if (turnTo(partial)) {
          mirror(partial);
        }
      } else if (frame instanceof Feedback feedback
          && !rest.isSilenced(id)
          && !feedback.passes().isEmpty()) {
        peers.send(
            real,
            new Feedback(
                feedback.instantUs(),
                feedback.rosterVersion(),
                new Summaries(),
                List.of(),
                feedback.passes()));
      } else if (frame instanceof PeerMoves moves && !rest.isSilenced(id) && summaries.size() > 0) {
        peers.send(
            real,
            new PeerMoves(
                List.of(), Stream.generate(this::drawMove).limit(moves.parts().size()).toList()));
      }
    }

    @Override
    public void onClosed(Link link) {
      peers.onClosed(link);
    }

    private void mirror(Partial partial) {
      boolean isFirst = coveredBeatUs != beatUs;
      coveredBeatUs = beatUs;
      BitSet owned = zonesOf(id);
      if (rest.isSilenced(id)) {
        if (isFirst) {
          rest.describe(owned).stream()
              .filter(zone -> !zone.undescribed().isEmpty())
              .forEach(
                  zone ->
                      peers.send(
                          real, new ListOfRuns(beatUs, beatUs, zone.zone(), zone.undescribed())));
        }
        return;
      } else if (isFirst) {
        covered.clear();
      }
      BitSet added = new BitSet();
      owned.stream()
          .limit((long) owned.cardinality() * partial.zonesInAll() / zonesOf(real).cardinality())
          .forEach(added::set);
      added.andNot(covered);
      covered.or(added);
      Summaries news =
          added.isEmpty() && !isFirst ? repeat(partial.summaries().size()) : summariseCovered();
      peers.send(
          real,
          new Partial(
              beatUs,
              roster.version(),
              isFirst,
              covered.cardinality(),
              rest.describe(added),
              news));
      if (!added.isEmpty() && covered.equals(owned)) {
        sendResults();
      }
    }

    private Summaries summariseCovered() {
      summaries = new Summaries();
      for (long key : subscribed) {
        ResolvedTerm term = requireNonNull(terms.get(key));
        int members = term.resolveMembers(roster).membersIn(covered);
        if (members > 0) {
          summaries.add(key, rest.summarise(term.term(), members, covered));
        }
      }
      return summaries;
    }

    private Summaries repeat(int rows) {
      Summaries some = new Summaries();
      for (int row = 0; row < summaries.size(); row++) {
        if (random.nextInt(summaries.size()) < rows) {
          some.add(summaries.term(row), summaries.get(row));
        }
      }
      return some;
    }

    private void sendResults() {
      BitSet realZones = zonesOf(real);
      BitSet all = new BitSet();
      all.set(0, roster.zones().size());
      Summaries results = new Summaries();
      for (ResolvedTerm term : atHome) {
        MemberSet members = term.resolveMembers(roster);
        int there = members.membersIn(realZones);
        boolean isDue =
            term.combination() == Combination.SUM
                ? term.isToldBeforeTurn(beatUs, Timetable.DEFAULT)
                : random.nextInt(BEATS_PER_NEWS) == 0;
        if (there > 0 && there < members.members() && (told.add(term) || isDue)) {
          results.add(term.key(), rest.summarise(term.term(), members.members(), all), Float.NaN);
        }
      }
      Feedback.Fit fit =
          new Feedback.Fit(true, 1, new TermStatistics.Untold(0, 0, List.of()), List.of());
      Feedback feedback =
          new Feedback(
              beatUs,
              roster.version(),
              results,
              Collections.nCopies(results.size(), fit),
              List.of());
      timeline.after(SharingTimes.FEEDBACK_BATCH_US, () -> peers.send(real, feedback));
    }

    private PeerMoves.Part drawMove() {
      int row = random.nextInt(summaries.size());
      TermSummary summary = summaries.get(row);
      double value = summary.values().size() == 1 ? summary.values().middle(0) : 0;
      double change = value * random.nextDouble(-0.02, 0.02);
      return summary.combination().adds()
          ? new PeerMoves.Part(summaries.term(row), beatUs, change)
          : new PeerMoves.Part(
              summaries.term(row), 0, summary.combination().direction() * (value + change));
    }
  }
}
