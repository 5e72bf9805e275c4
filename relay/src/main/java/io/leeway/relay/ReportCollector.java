package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.relay.evidence.InstantSamples;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The collecting of reports for one instant: who has answered, who is asked again, and when a
 * digest is due. It outlives a session, so a new coordinator can be told without asking anyone.
 */
final class ReportCollector {

  /**
   * If more than one in so many is overdue, they are more likely slow than lost, and asking would
   * double the work of whatever is slow. So they get as long again as they have lately needed.
   */
  private static final int CROWD_SHARE = 8;

  private static final int SMALLEST_CROWD = 8;

  private static final long NEVER = Long.MAX_VALUE;

  /** The way to ask a source. Only the first request that a coordinator polls for is free. */
  interface Requester {
    void ask(SourceState state, long instantUs, boolean free);
  }

  private final long instantUs;
  private final long atUs;
  private final Map<SourceState, SourceReport> heard = new LinkedHashMap<>();
  private final BitSet outstanding = new BitSet();
  private @Nullable Session session;
  private InstantSamples page = new InstantSamples(0);
  private long slotsEndAtUs;
  private long giveUpAtUs;
  private long askAtUs = NEVER;
  private long digestAtUs = NEVER;
  private long digestedAtUs;
  private long patientUntilUs;
  private boolean askedOnce;

  /** When the crowd had come. */
  private long gatheredAtUs = NEVER;

  /**
   * Starts collecting.
   *
   * @param atUs when the instant had certainly passed, on the monotonic clock
   */
  ReportCollector(long instantUs, long atUs) {
    this.instantUs = instantUs;
    this.atUs = atUs;
    this.slotsEndAtUs = atUs;
  }

  long atUs() {
    return atUs;
  }

  /**
   * At a beat, every source reports without being asked.
   *
   * @param lagUs how much later than their slots they came at the last beat
   */
  void expectAll(Session current, long lagUs, long nowUs) {
    BitSet all = new BitSet();
    all.set(0, current.roster().size());
    long delayUs = current.slots().delayUs();
    slotsEndAtUs = atUs + delayUs + ReportTimes.SPREAD_US;
    expect(current, all, delayUs + lagUs, nowUs);
    askAtUs = Math.max(nowUs, slotsEndAtUs + ReportTimes.SITE_ROUND_TRIP_US);
    if (page.present().equals(all)) {
      digestAtUs = nowUs;
    }
  }

  /** How much later than their slots most reports came; zero if they never did. */
  long lagUs() {
    return gatheredAtUs == NEVER ? 0 : Math.max(0, gatheredAtUs - slotsEndAtUs);
  }

  void poll(Session current, BitSet sources, long nowUs, Requester asker) {
    BitSet added = (BitSet) sources.clone();
    if (session == current) {
      added.andNot(page.expected());
    }
    expect(current, sources, 0, nowUs);
    added.and(outstanding);
    added.stream().forEach(source -> asker.ask(current.roster().get(source), instantUs, true));
    askedOnce = true;
    askAtUs = outstanding.isEmpty() ? NEVER : Math.max(nowUs, slotsEndAtUs) + ReportTimes.RETRY_US;
    digestAtUs = outstanding.isEmpty() ? nowUs : digestAtUs;
  }

  /**
   * Digests what was heard and asks for nothing, since any report would now be too late to count.
   */
  void retell(Session current, BitSet sources, long nowUs) {
    expect(current, sources, 0, nowUs);
    outstanding.clear();
    askedOnce = true;
    askAtUs = NEVER;
    digestAtUs = nowUs;
  }

  boolean hasHeard(SourceState state) {
    return heard.containsKey(state);
  }

  /** Takes a source's first word on this instant. */
  void hear(SourceState state, SourceReport sourceReport, long nowUs) {
    heard.put(state, sourceReport);
    int source = state.position();
    if (session == null || source < 0 || !page.expected().get(source)) {
      return;
    }
    enter(session, source, nowUs);
    if (gatheredAtUs == NEVER && !isCrowdOverdue()) {
      gatheredAtUs = nowUs;
    }
    if (!askedOnce && askAtUs != NEVER) {
      askAtUs = Math.max(askAtUs, Math.min(nowUs + ReportTimes.SITE_ROUND_TRIP_US, patientUntilUs));
    }
    boolean last = outstanding.isEmpty() && (askedOnce || page.present().equals(page.expected()));
    long batchUs =
        Math.max(digestedAtUs + ReportTimes.SUPPLEMENT_US, last ? nowUs : patientUntilUs);
    digestAtUs = Math.min(digestAtUs, last && wasAwaited(nowUs) ? nowUs : batchUs);
  }

  /** The source has answered, but too late to count. */
  void giveUpOn(SourceState state) {
    if (session != null && state.position() >= 0) {
      outstanding.clear(state.position());
      digestAtUs = Math.min(digestAtUs, digestedAtUs + ReportTimes.SUPPLEMENT_US);
    }
  }

  /** The session has ended, so positions mean something else now. */
  void detach() {
    session = null;
    askAtUs = NEVER;
    digestAtUs = NEVER;
  }

  void probe(Probe probe, long nowUs, Consumer<Digest> uplink) {
    if (session != null) {
      digest(session, probe, nowUs, uplink);
    }
  }

  /** Asks and digests what is due, and returns when something next will be. */
  long advance(long nowUs, Requester asker, Consumer<Digest> uplink) {
    if (nowUs >= askAtUs && !askedOnce && nowUs < patientUntilUs && isCrowdOverdue()) {
      askAtUs = Math.min(nowUs + ReportTimes.SITE_ROUND_TRIP_US, patientUntilUs);
    }
    if (session != null && nowUs >= askAtUs) {
      askAgain(session, nowUs, asker);
    }
    if (session != null && nowUs >= digestAtUs) {
      digest(session, new Probe(instantUs, new BitSet(), List.of()), nowUs, uplink);
    }
    return Math.min(askAtUs, digestAtUs);
  }

  private boolean wasAwaited(long nowUs) {
    return nowUs < giveUpAtUs;
  }

  private boolean isCrowdOverdue() {
    return outstanding.cardinality()
        > Math.max(SMALLEST_CROWD, page.expected().cardinality() / CROWD_SHARE);
  }

  private void expect(Session current, BitSet sources, long lateByUs, long nowUs) {
    if (session != current) {
      session = current;
      page = new InstantSamples(current.roster().size());
      outstanding.clear();
      askedOnce = false;
      digestedAtUs = nowUs - ReportTimes.SUPPLEMENT_US;
    }
    long openedAtUs = Math.max(nowUs, atUs);
    giveUpAtUs =
        Math.max(
            openedAtUs + ReportTimes.GIVE_UP_US, slotsEndAtUs + ReportTimes.SHORTEST_ASKING_US);
    patientUntilUs =
        Math.min(
            giveUpAtUs - ReportTimes.RETRY_US,
            Math.max(openedAtUs, atUs + lateByUs) + ReportTimes.FIRST_DIGEST_US);
    page.expected().or(sources);
    for (int source = sources.nextSetBit(0); source >= 0; source = sources.nextSetBit(source + 1)) {
      SourceState state = current.roster().get(source);
      if (heard.containsKey(state)) {
        enter(current, source, nowUs);
      } else if (state.isAwaited(nowUs)) {
        outstanding.set(source);
      }
    }
    digestAtUs = Math.min(digestAtUs, patientUntilUs);
  }

  private void enter(Session current, int source, long nowUs) {
    SourceState state = current.roster().get(source);
    outstanding.clear(source);
    if (!page.present().get(source) && !state.isTwinned(nowUs)) {
      page.add(source, requireNonNull(heard.get(state)).samples(current.assignment().metrics()));
    }
  }

  /** A source whose lease has run out is asked once too, in case it reports to the other relay. */
  private void askAgain(Session current, long nowUs, Requester asker) {
    BitSet absent = (BitSet) (askedOnce ? outstanding : page.expected()).clone();
    boolean anyWasAwaited = !askedOnce || !outstanding.isEmpty();
    for (int source = absent.nextSetBit(0); source >= 0; source = absent.nextSetBit(source + 1)) {
      SourceState state = current.roster().get(source);
      if (!state.isAwaited(nowUs) || !wasAwaited(nowUs)) {
        outstanding.clear(source);
      }
      if (!heard.containsKey(state) && (outstanding.get(source) || !askedOnce)) {
        asker.ask(state, instantUs, false);
      }
    }
    askedOnce = true;
    askAtUs = outstanding.isEmpty() ? NEVER : nowUs + ReportTimes.RETRY_US;
    if (outstanding.isEmpty() && anyWasAwaited) {
      digestAtUs = nowUs;
    }
  }

  private void digest(Session current, Probe probe, long nowUs, Consumer<Digest> uplink) {
    BitSet twins = new BitSet();
    page.expected().stream()
        .filter(source -> !page.present().get(source))
        .filter(source -> current.roster().get(source).isTwinned(nowUs))
        .forEach(twins::set);
    uplink.accept(current.digestBuilder().digest(page, probe, twins, outstanding.isEmpty(), nowUs));
    digestedAtUs = nowUs;
    digestAtUs = NEVER;
    if (outstanding.isEmpty()) {
      askAtUs = NEVER;
    }
  }
}
