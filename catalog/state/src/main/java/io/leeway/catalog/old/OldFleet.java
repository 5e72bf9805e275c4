package io.leeway.catalog.old;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latest roster of an old catalog, with its inventory and its automatic retirements. */
public final class OldFleet {
  static final String NOT_ENROLLED = "(not enrolled)";
  private static final int UNENROLLED_PER_ZONE = 1_000;
  private static final int MAX_IN_ANNEX = 1_000;
  private static final long MAX_MATCHING_COST = 2_400_000;
  private static final int MAX_IN_ZONE = 20_000;
  private static final int RETIRED_PERCENT_OF_ZONE = 5;
  private static final int RETIRED_PERCENT_OF_FLEET = 1;

  private final OldMetrics metrics;
  private final Map<String, SortedMap<String, OldSource>> zones = new LinkedHashMap<>();
  private final Map<String, String> zoneBySource = new HashMap<>();
  private final SortedMap<String, OldSource> inventory = new TreeMap<>();
  private final Map<String, String> zoneByUnconfirmedRetirement = new TreeMap<>();

  // The log may hold an enrolment or a retirement twice, which these dates reveal.
  private final Map<String, Long> retiredUs = new HashMap<>();
  private final Map<OldSource, Long> enrolledUs = new HashMap<>();

  /** By zone, the first end of maintenance in the roster that was last read. */
  private final Map<String, Long> firstEndsUs = new HashMap<>();

  private long changes;

  OldFleet(OldMetrics metrics) {
    this.metrics = metrics;
  }

  /** Returns the enrolled sources, by the names of their zones. */
  public Map<String, Collection<OldSource>> enrolled() {
    Map<String, Collection<OldSource>> enrolled = new LinkedHashMap<>();
    zones.forEach((name, members) -> enrolled.put(name, members.values()));
    enrolled.keySet().removeIf(name -> name.startsWith(NOT_ENROLLED));
    return enrolled;
  }

  public Collection<OldSource> inventory() {
    return inventory.values();
  }

  /** Returns the expected sources that were retired, with what their agents had told. */
  public List<OldSource> retired() {
    return inventory.keySet().stream().filter(this::isRetired).map(this::entryOf).toList();
  }

  /** Returns the zone of each source that was retired for its silence, by id. */
  public Map<String, String> unconfirmedRetirements() {
    return zoneByUnconfirmedRetirement;
  }

  /**
   * Reads a whole roster, or the zones in which one differs from the one before. Returns when the
   * first of its sources was to leave maintenance.
   */
  long readRoster(WireReader in, int version) {
    in.unsigned();
    metrics.readDeclarations(in);
    for (int left = in.length(); left > 0; left--) {
      in.unsigned();
      String zone = in.text();
      in.unsigned();
      List.copyOf(open(zone).keySet()).forEach(this::remove);
      in.list(each -> OldSource.read(each, version)).forEach(source -> put(zone, source));
      if (version >= 5) {
        Collection<Long> endsUs = Fields.readMap(in, WireReader::signed).values();
        firstEndsUs.put(zone, endsUs.stream().reduce(Long.MAX_VALUE, Math::min));
      }
    }
    return firstEndsUs.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  void readRecords(WireReader in, int version) {
    zoneByUnconfirmedRetirement.putAll(in.labels());
    in.texts()
        .forEach(
            id ->
                inventory.put(
                    id, OldSource.listed(id, has(id) ? entryOf(id).labels() : new TreeMap<>())));
    if (version >= 6) {
      metrics.readMarks(in);
      // The times of applications, of retirements and of enrolments follow.
      Fields.readMap(in, WireReader::signed);
      retiredUs.putAll(Fields.readMap(in, WireReader::signed));
      Fields.readMap(in, WireReader::signed);
    }
  }

  /** An early snapshot of version 5 ends before these, and then the roster's labels stand. */
  void readInventoryLabels(WireReader in) {
    if (in.hasRemaining()) {
      inventory.replaceAll((id, entry) -> OldSource.listed(id, OldSource.readLabels(in)));
    }
  }

  /** Returns a number that rises whenever the roster changes. */
  long changes() {
    return changes + zones.size();
  }

  int size() {
    return zoneBySource.size();
  }

  /** Returns the zones' sizes, by their numbers. */
  List<Integer> sizes() {
    return zones.values().stream().map(Map::size).toList();
  }

  int sizeOf(String zone) {
    return zones.getOrDefault(zone, Collections.emptySortedMap()).size();
  }

  boolean has(String id) {
    return zoneBySource.containsKey(id);
  }

  String zoneOf(String id) {
    return zoneBySource.getOrDefault(id, NOT_ENROLLED);
  }

  boolean isEnrolled(String id) {
    return !zoneOf(id).startsWith(NOT_ENROLLED);
  }

  Stream<OldSource> select(List<Matcher> matchers, int version) {
    return zones.values().stream()
        .flatMap(zone -> zone.values().stream())
        .filter(
            source ->
                matchers.stream()
                    .allMatch(matcher -> matcher.accepts(source.label(matcher.label(), version))));
  }

  boolean isCheap(List<Matcher> selector, Occasion now) {
    long cost = 0;
    for (Matcher matcher : selector.stream().filter(one -> one.formerInstructions() > 0).toList()) {
      for (Collection<OldSource> zone : enrolled().values()) {
        cost +=
            matcher.formerInstructions()
                * zone.stream()
                    .map(source -> source.label(matcher.label(), now.version()))
                    .distinct()
                    .count();
      }
    }
    return cost <= MAX_MATCHING_COST;
  }

  /** Returns the ids of the sources that an agent has spoken for. */
  List<String> heard() {
    return zoneBySource.keySet().stream().filter(id -> isEnrolled(id) || isRetired(id)).toList();
  }

  /** Returns the ids of the applicants that were not enrolled before, and now are. */
  List<String> enrol(String zone, List<OldSource> applicants, long dateUs, Occasion now) {
    List<String> joined = new ArrayList<>();
    open(zone);
    boolean hadRoomInAnnex = sizeOf(annexOf(zone)) < MAX_IN_ANNEX;
    for (OldSource applicant : applicants) {
      String id = applicant.id();
      boolean fits = isEnrolled(id) ? zoneOf(id).equals(zone) : sizeOf(zone) < MAX_IN_ZONE;
      if (isRepeated(applicant, dateUs, now)) {
        continue;
      } else if (!fits) {
        // Even a failed attempt to move a source made a new version of its zone.
        changes += has(id) && !isEnrolled(id) ? 1 : 0;
        if (!isEnrolled(id)
            && now.version() >= 6
            && (hadRoomInAnnex || has(applicant.inAnnexOf(zone).id()))) {
          turnAway(applicant, zone);
        }
        continue;
      }
      if (!isEnrolled(id)) {
        metrics.onEnrolment(id, has(id));
        joined.add(id);
      }
      place(applicant, zone, now);
      zoneByUnconfirmedRetirement.remove(id);
    }
    return joined;
  }

  /** Gives a server for which its zone has no room a stand-in, in a zone of its own. */
  void turnAway(OldSource applicant, String zone) {
    String annex = annexOf(zone);
    OldSource standIn = applicant.inAnnexOf(zone);
    if (has(standIn.id()) ? standIn.equals(entryOf(standIn.id())) : sizeOf(annex) >= MAX_IN_ANNEX) {
      return;
    }
    put(annex, standIn);
    String server = OldSource.serverOf(standIn.id());
    if (!server.equals(standIn.id()) && zoneOf(server).equals(zone)) {
      withdraw(server);
    }
  }

  private static String annexOf(String zone) {
    return NOT_ENROLLED + " from " + zone;
  }

  private boolean isRepeated(OldSource applicant, long dateUs, Occasion now) {
    return dateUs <= now.stampUs() && Objects.equals(enrolledUs.put(applicant, dateUs), dateUs);
  }

  /**
   * A server and the stand-in for its refused labels replace each other, and pass on their gauges.
   */
  private void place(OldSource applicant, String zone, Occasion now) {
    String server = OldSource.serverOf(applicant.id());
    String standIn = OldSource.relabelledId(server, zone);
    String earlier = has(standIn) ? standIn : server;
    OldSource entry =
        isEnrolled(earlier)
            ? applicant.succeeding(entryOf(earlier), metrics::isDeclared)
            : applicant;
    if (entry.equals(open(zone).get(entry.id()))) {
      return;
    }
    put(zone, entry);
    if (now.version() < 6) {
      return;
    }
    if (applicant.id().equals(server)) {
      String prefix = OldSource.standInPrefix(server, zone) + "~";
      Stream.of(zone, annexOf(zone))
          .filter(zones::containsKey)
          .flatMap(
              home -> open(home).subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream())
          .toList()
          .forEach(this::remove);
    } else if (zoneOf(server).equals(zone)) {
      withdraw(server);
    }
  }

  /** A restore kept the entry of a source that had enrolled again, unless its key was another. */
  OldSource restored(OldSource saved) {
    OldSource live = isEnrolled(saved.id()) ? entryOf(saved.id()) : saved;
    if (live.salt() != 0 && live.salt() != saved.salt()) {
      return saved;
    }
    return live.hasAnyMetric() || live.allGauges().containsAll(saved.allGauges())
        ? live
        : new OldSource(
            live.id(),
            live.labels(),
            live.limits(),
            saved.hasAnyMetric(),
            saved.gauges(),
            saved.formerGauges(),
            live.salt());
  }

  boolean retire(List<String> sources, long dateUs, Occasion now) {
    List<String> leaving = stillEnrolled(sources, dateUs, now).toList();
    for (String id : leaving) {
      withdraw(id);
      retiredUs.put(id, Math.min(dateUs, now.stampUs()));
    }
    return !leaving.isEmpty();
  }

  void retireSilent(List<String> sources, long dateUs, Occasion now) {
    Map<String, List<String>> byZone =
        stillEnrolled(sources, dateUs, now)
            .filter(id -> isEnrolled(id) && !inventory.containsKey(id))
            .collect(Collectors.groupingBy(this::zoneOf));
    Collection<String> earlier = zoneByUnconfirmedRetirement.values();
    List<String> permitted = new ArrayList<>();
    byZone.forEach(
        (zone, ids) -> {
          if (mayRetire(
              ids.size(),
              Collections.frequency(earlier, zone),
              sizeOf(zone),
              RETIRED_PERCENT_OF_ZONE)) {
            permitted.addAll(ids);
          }
        });
    if (!mayRetire(permitted.size(), earlier.size(), size(), RETIRED_PERCENT_OF_FLEET)) {
      return;
    }
    permitted.forEach(id -> zoneByUnconfirmedRetirement.put(id, zoneOf(id)));
    retire(permitted, dateUs, now);
  }

  private static boolean mayRetire(int more, int earlier, int size, int percent) {
    return more < size && earlier + more <= share(percent, size + earlier);
  }

  static long share(int percent, long sources) {
    return Math.max(1, sources * percent / 100);
  }

  private Stream<String> stillEnrolled(List<String> sources, long sinceUs, Occasion now) {
    return sources.stream()
        .distinct()
        .filter(id -> isEnrolled(id) || (has(id) && !inventory.containsKey(id)))
        .filter(
            id -> {
              long lastUs = retiredUs.getOrDefault(id, Long.MAX_VALUE);
              return lastUs < sinceUs || lastUs > now.stampUs();
            });
  }

  void expect(OldSource expected, Occasion now) {
    String id = expected.id();
    OldSource entry = expected;
    if (isRetired(id) && now.version() >= 6) {
      SortedMap<String, String> own = new TreeMap<>(entryOf(id).labels());
      own.keySet().removeAll(requireNonNull(inventory.get(id)).labels().keySet());
      entry = entryOf(id).withLabels(expected.labels(), own);
    }
    if (!isEnrolled(id) && !(has(id) && entry.equals(entryOf(id)))) {
      putUnenrolled(entry);
    }
    inventory.put(id, expected);
    zoneByUnconfirmedRetirement.remove(id);
  }

  void stopExpecting(String id) {
    if (inventory.remove(id) != null && !isEnrolled(id)) {
      remove(id);
    }
  }

  void restoreRetired(OldSource saved) {
    if (inventory.containsKey(saved.id()) && !isEnrolled(saved.id())) {
      putUnenrolled(saved);
    }
  }

  private boolean isRetired(String id) {
    return has(id)
        && !isEnrolled(id)
        && !inventory.getOrDefault(id, entryOf(id)).equals(entryOf(id));
  }

  private void withdraw(String id) {
    OldSource expected = inventory.get(id);
    if (expected == null) {
      remove(id);
    } else {
      putUnenrolled(entryOf(id).withLabels(expected.labels(), entryOf(id).labels()));
    }
  }

  private OldSource entryOf(String id) {
    return requireNonNull(open(zoneOf(id)).get(id));
  }

  private SortedMap<String, OldSource> open(String zone) {
    return zones.computeIfAbsent(zone, first -> new TreeMap<>());
  }

  /** Such sources were spread over small zones, each in the first that had room. */
  private void putUnenrolled(OldSource source) {
    String zone = has(source.id()) && !isEnrolled(source.id()) ? zoneOf(source.id()) : null;
    for (int number = 1; zone == null; number++) {
      String name = NOT_ENROLLED + (number == 1 ? "" : " " + number);
      zone = sizeOf(name) < UNENROLLED_PER_ZONE ? name : null;
    }
    put(zone, source);
  }

  private void put(String zone, OldSource source) {
    remove(source.id());
    open(zone).put(source.id(), source);
    zoneBySource.put(source.id(), zone);
  }

  private void remove(String id) {
    changes++;
    String zone = zoneBySource.remove(id);
    if (zone != null) {
      open(zone).remove(id);
    }
  }
}
