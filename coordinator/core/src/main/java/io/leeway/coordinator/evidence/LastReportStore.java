package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.Placement;
import io.leeway.link.Frame;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.time.AnswerTimes;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the last reports of every zone, as each coordinator has told them, and tells the others
 * those of this coordinator's zones. Only changes are sent, so a server that stays dead costs no
 * traffic, and a {@link ReportPacer} spreads those of a crowd over many beats. The maps that it
 * returns never change.
 */
public final class LastReportStore {
  /** A zone's last tallies, and the reports of the servers that those already lacked. */
  record SilentZone(LastTallies tallies, LastReports reports, Object version) {}

  /** The sender and the instant of the last partial that covered a zone. */
  private record Speaker(String coordinator, long instantUs) {}

  /** What one peer's greeting had no room for. */
  private record Arrears(ReportPacer reports, Queue<Integer> silentZones) {}

  /** Once so many cells of silent zones have been sent at a beat, other zones wait for the next. */
  private static final int CELLS_PER_BEAT = 100_000;

  /** The keys of reports are numbered afresh once there are so many. */
  private static final int MOST_KEYS = 10_000;

  /** The evidence of one of this coordinator's zones at its latest beats, the oldest first. */
  private static final class Heard {
    final List<ZoneEvidence> beats = new ArrayList<>();
    @Nullable ZoneEvidence current;
  }

  private final String self;
  private final Consumer<Frame> toPeers;
  private final Map<String, Map<Integer, LastReports>> bySender = new HashMap<>();
  private final Map<Integer, Heard> ownZones = new TreeMap<>();
  private final Map<Integer, Speaker> speakers = new HashMap<>();
  private final ReportPacer pacer = new ReportPacer();
  private final Map<String, Arrears> arrears = new TreeMap<>();
  private final OutdatedReports outdated = new OutdatedReports();
  private Map<Integer, SilentZone> silent = Map.of();
  private long firstInstantUs = Long.MAX_VALUE;
  private final Combiner combiner = new Combiner();
  private KeyTable keys = new KeyTable();

  public LastReportStore(String self, Consumer<Frame> toPeers) {
    this.self = self;
    this.toPeers = toPeers;
  }

  /** Must take a session after each digest, before any partial is made of that. */
  public void onDigest(RelaySession session) {
    publish(session.zone().number(), session.lastReports());
  }

  /** Takes the evidence of one of this coordinator's zones at a beat. */
  public void onEvidence(ZoneEvidence evidence) {
    ownZones.computeIfAbsent(evidence.zone().number(), first -> new Heard()).current = evidence;
  }

  public void onChanges(String sender, ReportChanges news) {
    if (news.first()) {
      bySender.remove(sender);
    }
    put(sender, news.zone(), of(sender, news.zone()).with(news.changes(), Long.MAX_VALUE));
  }

  public void onTallies(String sender, LastTallies tallies) {
    silent =
        with(
            silent,
            tallies.zone(),
            new SilentZone(tallies, of(sender, tallies.zone()), new Object()));
  }

  /** Returns what a peer on a new link needs before any partial, and {@link #catchUp} the rest. */
  public List<Frame> greeting(String peer) {
    Arrears owed = new Arrears(new ReportPacer(), new ArrayDeque<>(ownZones.keySet()));
    arrears.put(peer, owed);
    List<Frame> frames = new ArrayList<>();
    frames.add(new ReportChanges(/* first= */ true, 0, LastReports.Changes.NONE));
    frames.addAll(owed.reports().greeting(of(self)));
    frames.addAll(takeTallies(owed));
    return frames;
  }

  /** Returns all that it knows, as each coordinator would tell its own part on a new link. */
  public Map<String, List<Frame>> greetingsOfAll() {
    IntFunction<String> speakerOf =
        zone -> speakers.containsKey(zone) ? speakers.get(zone).coordinator() : self;
    Map<String, List<Frame>> greetings = new TreeMap<>();
    Stream.concat(bySender.keySet().stream(), silent.keySet().stream().map(speakerOf::apply))
        .forEach(
            sender ->
                greetings.computeIfAbsent(
                    sender,
                    first -> greetingOf(first, zone -> first.equals(speakerOf.apply(zone)))));
    return greetings;
  }

  private List<Frame> greetingOf(String sender, IntPredicate zones) {
    List<Frame> frames = new ArrayList<>();
    frames.add(new ReportChanges(/* first= */ true, 0, LastReports.Changes.NONE));
    of(sender)
        .forEach(
            (zone, reports) ->
                frames.add(
                    new ReportChanges(
                        /* first= */ false, zone, reports.changesSince(LastReports.NONE))));
    silent.values().stream()
        .map(SilentZone::tallies)
        .filter(tallies -> zones.test(tallies.zone()))
        .forEach(frames::add);
    return frames;
  }

  /** Sends the last tallies of the zones that have fallen silent, and forgets former owners. */
  public void onBeatClosed(long beatUs, Placement placement) {
    bySender.keySet().removeIf(id -> !id.equals(self) && placement.coordinator(id) == null);
    onBeatClosed(beatUs, zone -> placement.serves(self, zone));
  }

  void onBeatClosed(long beatUs, IntPredicate owns) {
    outdated.onBeatClosed();
    of(self).keySet().stream()
        .filter(zone -> !owns.test(zone))
        .forEach(zone -> publish(zone, LastReports.NONE));
    ownZones.keySet().removeIf(zone -> !owns.test(zone));
    pacer.takeDue(of(self)).forEach(toPeers);
    int cells = 0;
    for (Map.Entry<Integer, Heard> zone : ownZones.entrySet()) {
      Heard heard = zone.getValue();
      if (heard.current != null && heard.current.tallies().size() > 0) {
        heard.beats.add(heard.current);
        heard.beats.subList(0, Math.max(0, heard.beats.size() - 2)).clear();
      } else if (!heard.beats.isEmpty() && cells < CELLS_PER_BEAT) {
        LastTallies tallies = LastTallies.of(zone.getKey(), beatUs, heard.beats);
        heard.beats.clear();
        cells += tallies.cells();
        toPeers.accept(tallies);
        onTallies(self, tallies);
      }
      heard.current = null;
    }
  }

  /** Once a beat, sends each peer more of what its greeting had no room for. */
  public void catchUp(BiConsumer<String, Frame> toPeer) {
    arrears.forEach(
        (peer, owed) ->
            Stream.concat(owed.reports().takeDue(of(self)).stream(), takeTallies(owed).stream())
                .forEach(frame -> toPeer.accept(peer, frame)));
    arrears.values().removeIf(owed -> owed.reports().isDone() && owed.silentZones().isEmpty());
  }

  private List<Frame> takeTallies(Arrears owed) {
    List<Frame> frames = new ArrayList<>();
    int cells = 0;
    while (cells < CELLS_PER_BEAT && !owed.silentZones().isEmpty()) {
      int zone = owed.silentZones().remove();
      SilentZone last = silent.get(zone);
      if (last != null && ownZones.containsKey(zone)) {
        cells += last.tallies().cells();
        frames.add(last.tallies());
      }
    }
    return frames;
  }

  /** Returns a server's report from the coordinator that last spoke for its zone. */
  public @Nullable LastReport latestOf(int zone, String server) {
    Speaker last = speakers.get(zone);
    return last == null ? null : of(last.coordinator(), zone).of(server);
  }

  /** Notes that a partial speaks for a zone, so that its last tallies will soon be outdated. */
  void onCovered(String sender, int zone, long instantUs) {
    Speaker before = speakers.put(zone, new Speaker(sender, instantUs));
    SilentZone last = silent.get(zone);
    // A new session's first digest may cover no subject, so the tallies serve for one more instant.
    if (last != null
        && before != null
        && last.tallies().silentAtUs() < before.instantUs()
        && before.instantUs() < instantUs) {
      silent = with(silent, zone, null);
    }
  }

  Map<Integer, LastReports> of(String sender) {
    return bySender.getOrDefault(sender, Map.of());
  }

  OutdatedReports outdated() {
    return outdated;
  }

  /** Returns an empty combiner for adding up reports, which serves until the next call. */
  Combiner beginSum(Combination how) {
    keys = keys.size() > MOST_KEYS ? new KeyTable() : keys;
    combiner.begin(keys, how, Listing.ALL);
    return combiner;
  }

  Map<Integer, SilentZone> silentZones() {
    return silent;
  }

  /** Returns whether a zone has been silent so briefly that its last tallies may yet come. */
  boolean awaitsTallies(int zone, long instantUs) {
    firstInstantUs = Math.min(firstInstantUs, instantUs);
    Speaker last = speakers.get(zone);
    return instantUs - (last == null ? firstInstantUs : last.instantUs())
        < AnswerTimes.LAST_TALLY_US;
  }

  private LastReports of(String sender, int zone) {
    return of(sender).getOrDefault(zone, LastReports.NONE);
  }

  private void publish(int zone, LastReports reports) {
    LastReports.Changes changes = reports.changesSince(of(self, zone));
    if (!changes.isEmpty()) {
      toPeers.accept(pacer.pace(zone, changes));
      put(self, zone, reports);
    }
  }

  private void put(String sender, int zone, LastReports reports) {
    outdated.add(zone, of(sender, zone), reports);
    bySender.put(sender, with(of(sender), zone, reports.all().isEmpty() ? null : reports));
  }

  private static <T> Map<Integer, T> with(Map<Integer, T> byZone, int zone, @Nullable T value) {
    Int2ObjectOpenHashMap<T> next =
        byZone instanceof Int2ObjectOpenHashMap<T> known
            ? known.clone()
            : new Int2ObjectOpenHashMap<>(byZone);
    if (value == null) {
      next.remove(zone);
    } else {
      next.put(zone, value);
    }
    return next;
  }
}
