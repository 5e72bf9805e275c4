package io.leeway.coordinator.load;

import static io.leeway.coordinator.frame.LoadReport.NO_SHEDDING;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.admission.PutPacer;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.frame.LoadReport;
import io.leeway.coordinator.frame.WatchedQueries;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's work within its time, by shedding whole queries.
 *
 * <p>Just before each beat a coordinator measures its load and decides on its {@link ShedLevel},
 * and its heartbeats carry both. All follow the lowest level of any active coordinator, since an
 * answer needs them all. A lower level takes effect at once, and a higher one at the next beat.
 */
public final class Shedding {
  private static final Logger LOG = LoggerFactory.getLogger(Shedding.class);

  /** A coordinator that has just read the catalog is slow until its code has been compiled. */
  private static final int WARM_UP_BEATS = 5;

  /** Operators are warned of a lack of headroom once it has lasted for so many beats. */
  private static final int LASTING_BEATS = 5;

  private final Clock clock;
  private final Peers peers;
  private final TermRegistry registry;
  private final AnsweredQueries answered;
  private final PutPacer pacer;
  private final Ranks ranks;
  private final LoadMeter meter;
  private final SpareTime spare;
  private final AgentBudgets agents;
  private final EnrolmentPacer enrolments;
  private final ShedLevel level = new ShedLevel();
  private List<ShedOrder.Entry> shed = List.of();
  private LongSupplier busiestEvaluatorUs = () -> 0;
  private LoadReport own = LoadReport.IDLE;
  private LoadReport worst = LoadReport.IDLE;
  private long levelInForce = NO_SHEDDING;
  private Timetable timetable = Timetable.DEFAULT;
  private long beatUs = Long.MIN_VALUE;
  private long beatAtUs;
  private boolean isBeatMeasured = true;
  private boolean isAtWork;
  private int warmBeats;
  private long strainedBeats;
  private long activeCoordinators;

  /** The numbers of the queries that were served here when the beat came. */
  private BitSet expected = new BitSet();

  public Shedding(
      Clock clock, Peers peers, TermRegistry registry, AnsweredQueries answered, PutPacer pacer) {
    this.pacer = pacer;
    this.clock = clock;
    this.peers = peers;
    this.registry = registry;
    this.answered = answered;
    this.ranks = new Ranks(registry, peers, answered::isWantedByClients);
    this.meter = new LoadMeter(clock.monotonicUs());
    this.spare = new SpareTime(clock, meter);
    this.agents = new AgentBudgets(clock);
    this.enrolments = new EnrolmentPacer(spare);
    pacer.setTime(spare);
  }

  /** Sets what tells for how long the busiest evaluator has worked since it was last asked. */
  public void countEvaluators(LongSupplier busiestUs) {
    busiestEvaluatorUs = busiestUs;
  }

  public LoadStatus status() {
    Map<Rank, Integer> byRank = new EnumMap<>(Rank.class);
    shed.forEach(entry -> byRank.merge(entry.rank(), 1, Integer::sum));
    Map<String, Integer> headrooms = new TreeMap<>();
    peers.loads(clock.monotonicUs()).forEach((id, one) -> headrooms.put(id, one.headroomPercent()));
    return new LoadStatus(
        worst.headroomPercent(), strainedBeats >= LASTING_BEATS, headrooms, byRank);
  }

  public EnrolmentPacer enrolments() {
    return enrolments;
  }

  public AgentBudgets agents() {
    return agents;
  }

  /** Returns whether any query is shed. */
  public boolean isActive() {
    return registry.isShedding();
  }

  /** Returns what a peer on a new link must be told. */
  public Stream<Frame> greeting() {
    return ranks.own().equals(WatchedQueries.NONE) ? Stream.empty() : Stream.of(ranks.own());
  }

  public void onWatched(String peer, WatchedQueries watched) {
    ranks.onWatched(peer, watched);
  }

  /** Notes that an event has come, or a poll has begun. */
  public void onWork() {
    if (!isAtWork) {
      isAtWork = true;
      meter.busy().onWork(clock.monotonicUs());
    }
  }

  /** Notes that a poll has ended, and when it asked for the next. */
  public void onPolled(long dueUs) {
    isAtWork = false;
    meter.busy().onPolled(clock.monotonicUs(), dueUs);
  }

  /** Notes that the present beat's answers wait for nothing more. */
  public void onBeatClosed(long catalogRoundTripUs) {
    spare.onBeatClosed(catalogRoundTripUs);
    agents.tell(peers::broadcast);
  }

  /** Notes that these answers are being given. */
  public void onAnswers(List<Answer> answers) {
    long nowUs = clock.monotonicUs();
    long lateBeforeUs = beatUs + (nowUs - beatAtUs) - Timetable.PREVIOUS_EXPIRY_US;
    int given = 0;
    int late = 0;
    for (Answer answer : answers) {
      if (answer.reason() != Reason.OVERLOADED && timetable.isBeat(answer.timestampUs())) {
        given++;
        late += answer.timestampUs() < lateBeforeUs && isMissed(answer) ? 1 : 0;
      }
    }
    meter.onAnswers(given, late, nowUs);
  }

  /**
   * Returns whether a late answer is one that shedding could have saved. It is not while its
   * windows are filling, or if its query has only just been taken on, from a peer or for a client.
   */
  private boolean isMissed(Answer late) {
    LiveQuery query = registry.query(late.query());
    return late.reason() != Reason.WARMING_UP && query != null && expected.get(query.number());
  }

  /**
   * Measures and sheds if it is time to. Heartbeats keep this being called often enough.
   *
   * @param isLoaded whether the catalog has been read
   */
  public void poll(TimeFix now, Catalog catalog, boolean isLoaded) {
    long nowUs = now.monotonicUs();
    timetable = catalog.settings().timetable();
    registry.setSettings(catalog.settings());
    long presentBeatUs = timetable.beatAtOrBefore(now.time().earliestUs());
    spare.onPoll(registry.queryChanges(), nowUs);
    boolean isNewBeat = presentBeatUs != beatUs;
    if (!isBeatMeasured && (isNewBeat || nowUs >= measureAtUs())) {
      measure(catalog, isLoaded, nowUs);
    }
    worst = own.worst(peers.worstLoad(catalog.placement()));
    if (isNewBeat || worst.level() < levelInForce) {
      shedAt(worst.level());
    }
    if (isNewBeat) {
      beatUs = presentBeatUs;
      beatAtUs = nowUs - (now.time().earliestUs() - beatUs);
      isBeatMeasured = false;
      peers.slowOwners().onBeat(peers.loads(nowUs));
      strainedBeats = worst.isStrained() ? strainedBeats + 1 : 0;
      expected = findServedHere();
      meter.onBeat(beatAtUs, nowUs);
      spare.onBeat(
          worst.headroomPercent(),
          registry.queries().size(),
          catalog.placement().coordinators().size(),
          beatAtUs,
          timetable.beatUs());
      enrolments.onBeat(
          !registry.queries().isEmpty(),
          catalog.rosters().latest().sources()
              / Math.max(1, catalog.placement().coordinators().size()));
      pacer.setSize(
          catalog.placement().coordinators().size(), catalog.rosters().latest().sources());
      pacer.onBeat(ownersOfShed(/* ofCritical= */ false), ownersOfShed(/* ofCritical= */ true));
    }
  }

  private long measureAtUs() {
    return beatAtUs + timetable.beatUs() - LivenessTimes.LOAD_NOTICE_US;
  }

  private void measure(Catalog catalog, boolean isLoaded, long nowUs) {
    isBeatMeasured = true;
    long beat = beatUs / timetable.beatUs();
    ranks.onBeat(beat);
    if (nowUs - meter.measuredAtUs() > timetable.beatUs() + LivenessTimes.LONGEST_TURN_US) {
      level.onPause();
    }
    long active =
        catalog.placement().coordinators().stream().filter(CoordinatorEntry::active).count();
    if (active < activeCoordinators) {
      level.onTakeover();
    }
    activeCoordinators = active;
    BeatLoad load = meter.measure(expected.cardinality(), busiestEvaluatorUs.getAsLong(), nowUs);
    if (warmBeats == WARM_UP_BEATS) {
      level.setMakingRoom(
          peers.willRelieve(catalog.placement(), catalog.rosters().latest().zones().size()));
      level.onBeat(load, levelInForce, ranks::recentOrder);
    } else if (isLoaded) {
      warmBeats++;
    }
    if (load.isOverloaded() || !shed.isEmpty()) {
      LOG.info("{} of {} queries are shed; {}", shed.size(), registry.queries().size(), load);
    }
    own = new LoadReport(load.headroomPercent(), level.get());
    if (own.isStrained() || worst.isStrained() || levelInForce != NO_SHEDDING) {
      ranks.tellPeers(beat);
    }
    peers.setLoad(own);
  }

  private void shedAt(long newLevel) {
    levelInForce = newLevel;
    shed = newLevel == NO_SHEDDING ? List.of() : ranks.order().shedAt(newLevel);
    BitSet numbers = new BitSet();
    shed.forEach(entry -> numbers.set(entry.number()));
    registry.setShed(numbers);
  }

  private Set<String> ownersOfShed(boolean ofCritical) {
    return shed.isEmpty() ? Set.of() : ranks.order().ownersShedAt(levelInForce, ofCritical);
  }

  private BitSet findServedHere() {
    BitSet served = (BitSet) answered.numbers().clone();
    served.andNot(registry.shed());
    return served;
  }
}
