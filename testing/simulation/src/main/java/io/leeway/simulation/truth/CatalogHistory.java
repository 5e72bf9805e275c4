package io.leeway.simulation.truth;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Query;
import io.leeway.model.query.StepSource;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's whole history, from a replica that hears of each entry as it is committed. */
public final class CatalogHistory implements CatalogReplica.Observer {
  /** A revision of a query, and when it went out of force. */
  public record Revision(StandingQuery standing, long untilUs) {}

  /**
   * A version of the roster, when it was committed, the beat first proposed, and from when it
   * counts.
   */
  public record Enrolment(Roster roster, long committedUs, long proposedUs, long startUs) {
    private Enrolment settledBy(RosterHistory rosters) {
      return new Enrolment(
          roster, committedUs, proposedUs, rosters.settledStartUs(roster.version(), startUs));
    }
  }

  private final Timeline timeline;
  private final CatalogReplica replica;
  private final List<Enrolment> enrolments = new ArrayList<>();
  private final Map<String, List<Revision>> revisions = new HashMap<>();
  private final NavigableMap<Long, Timetable> timetables = new TreeMap<>();
  private final NarrowedRanges narrowedRanges = new NarrowedRanges(this::knownUs);
  private final List<Consumer<Command>> followers = new ArrayList<>();

  /** By the time of its commit, when an entry first reached a coordinator that may acknowledge. */
  private final NavigableMap<Long, Long> firstReadUs = new TreeMap<>();

  /** The same for each coordinator by itself, in its present life. */
  private final Map<Host, NavigableMap<Long, Long>> readUs = new LinkedHashMap<>();

  private final Map<Host, Object> lives = new HashMap<>();

  private final Replies replies;

  /** By the time of their commit, the revisions of the settings. */
  private final Map<Long, Long> settingsRevisions = new HashMap<>();

  private boolean hasPins;
  private boolean hasRelays;

  /** By its version, when the settling of a roster was committed. */
  private final Map<Long, Long> settledUs = new HashMap<>(Map.of(0L, Long.MIN_VALUE));

  private final Map<List<Object>, Roster> afterMaintenance = new HashMap<>();

  /** By instant, and then by the version that coordinators give them, the amended rosters. */
  private final NavigableMap<Long, Map<Long, Roster>> amended = new TreeMap<>();

  private long clusterChangedUs = Long.MIN_VALUE;

  CatalogHistory(World world) {
    this.timeline = world.timeline();
    this.replica = world.log().witness(this);
    enrolments.add(new Enrolment(Roster.EMPTY, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE));
    timetables.put(Long.MIN_VALUE, Timetable.DEFAULT);
    firstReadUs.put(Long.MIN_VALUE, Long.MIN_VALUE);
    world.log().followReading(this::onRead);
    this.replies = new Replies(timeline);
    world.followReplies(replies::onDone);
  }

  private void onRead(Host reader, long committedUs) {
    Object life = reader instanceof CoordinatorHost host ? host.coordinatorApi() : reader;
    if (lives.put(reader, life) != life) {
      // A coordinator that starts answers nothing until it has read all that was committed by then.
      readUs.put(reader, new TreeMap<>(Map.of(committedUs, Long.MIN_VALUE)));
    }
    requireNonNull(readUs.get(reader)).putIfAbsent(committedUs, timeline.nowUs());
    if (committedUs > firstReadUs.lastKey()
        && catalog().placement().isEstablished(reader.toString())) {
      firstReadUs.put(committedUs, timeline.nowUs());
    }
  }

  /**
   * Returns the earliest that a write which was committed at some time can have been acknowledged,
   * or the greatest time if it cannot have been yet.
   */
  private long acknowledgeableUs(long committedUs) {
    Map.Entry<Long, Long> read = firstReadUs.ceilingEntry(committedUs);
    return read == null ? Long.MAX_VALUE : read.getValue();
  }

  /**
   * Returns until when answers may lack a commit that no reply has acknowledged. Once zones can
   * have witnesses, that is until the last living coordinator has read it.
   */
  private long knownUs(long committedUs) {
    return readUs.keySet().stream()
        .filter(host -> mayHaveWitnesses() && host.isAlive())
        .mapToLong(host -> knownToUs(host, committedUs))
        .reduce(acknowledgeableUs(committedUs), Math::max);
  }

  /** Returns the same for the answers of one coordinator. */
  private long knownToUs(Host host, long committedUs) {
    if (!mayHaveWitnesses() || committedUs == Long.MIN_VALUE) {
      return acknowledgeableUs(committedUs);
    }
    Map.Entry<Long, Long> read =
        readUs.getOrDefault(host, Collections.emptyNavigableMap()).ceilingEntry(committedUs);
    return Math.max(
        acknowledgeableUs(committedUs), read == null ? Long.MAX_VALUE : read.getValue());
  }

  private boolean mayHaveWitnesses() {
    return hasPins && hasRelays;
  }

  /** Returns the last instant for which a revision of a query may be answered. */
  public long inForceUntilUs(Revision revision) {
    StandingQuery standing = revision.standing();
    return Math.min(
        knownUs(revision.untilUs()), replies.queryReplacedUs(standing.id(), standing.revision()));
  }

  /** With everything that has been committed. */
  public Catalog catalog() {
    return replica.catalog();
  }

  public NarrowedRanges narrowedRanges() {
    return narrowedRanges;
  }

  /** Tells of each command once it has been applied. */
  public void follow(Consumer<Command> follower) {
    followers.add(follower);
  }

  /**
   * The roster that counted at an instant, by all that had been committed then. If a change was
   * committed after its own beat, each version is listed until the change has been settled. So is
   * each while a change is overdue, and no coordinator has read that it is settled. Where zones
   * have witnesses, each is listed while any coordinator has yet to read that.
   */
  public List<Roster> rostersAt(long instantUs) {
    return rostersAt(instantUs, this::knownUs);
  }

  private List<Roster> rostersAt(long instantUs, LongUnaryOperator whenKnownUs) {
    long waitUs = mayHaveWitnesses() ? 0 : CatalogTimes.SETTLING_WAIT_US;
    List<Roster> rosters = new ArrayList<>();
    boolean isOverdue = false;
    for (Enrolment enrolment : enrolments) {
      if (enrolment.startUs() <= instantUs) {
        long knownUs =
            whenKnownUs.applyAsLong(
                settledUs.getOrDefault(enrolment.roster().version(), Long.MAX_VALUE));
        isOverdue |= knownUs >= Math.max(instantUs, enrolment.proposedUs() + waitUs);
        if (enrolment.committedUs() <= instantUs && !isOverdue) {
          rosters.clear();
        }
        rosters.add(enrolment.roster());
        if (enrolment.roster().hasExpiredAt(instantUs)) {
          rosters.add(afterMaintenance(enrolment.roster(), instantUs));
        }
        rosters.addAll(amendedAt(instantUs, enrolment.roster()));
      }
    }
    return rosters;
  }

  /** Returns the committed roster that has a version. */
  public Roster rosterOf(long version) {
    return enrolments.stream()
        .map(Enrolment::roster)
        .filter(roster -> roster.version() == version)
        .findAny()
        .orElseThrow();
  }

  /** Returns whether the roster of an instant has already been {@linkplain #amend amended} so. */
  public boolean hasAmendment(long instantUs, long version) {
    return amended.getOrDefault(instantUs, Map.of()).containsKey(version);
  }

  /**
   * Allows an instant the members of a roster that a coordinator has derived from a committed one.
   * Who is in maintenance is still worked out here.
   */
  public void amend(long instantUs, Roster derived) {
    Roster recorded = afterMaintenance(rosterOf(derived.revision()), instantUs);
    List<Zone> zones = new ArrayList<>();
    for (Zone zone : recorded.zones()) {
      SortedMap<String, @Nullable Member> changes = new TreeMap<>();
      zone.members().forEach(member -> changes.put(member.id(), null));
      derived.versionOf(zone).members().forEach(member -> changes.put(member.id(), member));
      zones.add(zone.next(zone.version(), changes, new BitSet(), zone.maintenance()));
    }
    amended
        .computeIfAbsent(instantUs, first -> new LinkedHashMap<>())
        .put(derived.version(), recorded.withZones(recorded.version(), zones));
  }

  List<Roster> amendedAt(long instantUs, Roster recorded) {
    return amended.getOrDefault(instantUs, Map.of()).values().stream()
        .filter(roster -> roster.version() == recorded.version())
        .toList();
  }

  /** Returns a roster in which each server counts whose window has ended by an instant. */
  private Roster afterMaintenance(Roster roster, long instantUs) {
    List<Zone> zones = new ArrayList<>();
    for (Zone zone : roster.zones()) {
      Map<String, Long> rest = new HashMap<>(zone.maintenance());
      if (rest.values().removeIf(untilUs -> untilUs <= instantUs)) {
        zones.add(zone.next(zone.version(), new TreeMap<>(), new BitSet(), rest));
      }
    }
    return zones.isEmpty()
        ? roster
        : afterMaintenance.computeIfAbsent(
            List.of(roster, instantUs), first -> roster.withZones(roster.version(), zones));
  }

  /**
   * Those that an answer may go by. One that is unconfirmed goes by the last that its coordinator
   * knew to be settled for the instant.
   *
   * @param knownVersion the latest version of the roster that the coordinator knew to be settled
   */
  public List<Roster> rostersFor(Answer answer, Query query, Host host, long knownVersion) {
    if (answer.reason() != Reason.CATALOG_UNCONFIRMED) {
      List<Roster> rosters = rostersAt(answer.timestampUs(), atUs -> knownToUs(host, atUs));
      long oldest = oldestAllowed(query, answer.timestampUs(), rosters.get(0).version());
      rosters.removeIf(roster -> roster.version() < oldest);
      return rosters;
    }
    return enrolments.stream()
        .filter(
            one -> one.roster().version() <= knownVersion && one.startUs() <= answer.timestampUs())
        .map(Enrolment::roster)
        .reduce((earlier, later) -> later)
        .stream()
        .flatMap(
            roster ->
                Stream.concat(
                    Stream.of(afterMaintenance(roster, answer.timestampUs())),
                    amendedAt(answer.timestampUs(), roster).stream()))
        .toList();
  }

  /** Returns the latest version after one that has changed a query, and has been acknowledged. */
  private long oldestAllowed(Query query, long instantUs, long afterVersion) {
    for (int index = enrolments.size() - 1; index > 0; index--) {
      Roster before = enrolments.get(index - 1).roster();
      Roster after = enrolments.get(index).roster();
      if (after.version() <= afterVersion) {
        break;
      } else if (enrolments.get(index).startUs() <= instantUs
          && replies.rosterChangedUs(after.version()) < instantUs
          && (!before.metrics().equals(after.metrics())
              || !selected(query, before).equals(selected(query, after)))) {
        return after.version();
      }
    }
    return afterVersion;
  }

  private static List<Member> selected(Query query, Roster roster) {
    return query.expression().terms().stream()
        .flatMap(term -> TrueValue.selected(term, roster))
        .toList();
  }

  /** Every version that has been committed, oldest first. The last may not count yet. */
  public List<Enrolment> enrolments() {
    return Collections.unmodifiableList(enrolments);
  }

  /**
   * When anything but a query, its pages or the marks of outliers was last changed, such as the
   * roster or who owns a zone.
   */
  public long clusterChangedUs() {
    return clusterChangedUs;
  }

  /** Every roster that counted at some instant from one to another. */
  public List<Roster> rostersBetween(long fromUs, long untilUs) {
    List<Roster> rosters = rostersAt(fromUs);
    enrolments.stream()
        .filter(enrolment -> fromUs < enrolment.startUs() && enrolment.startUs() <= untilUs)
        .forEach(enrolment -> rosters.add(enrolment.roster()));
    amended
        .tailMap(fromUs, false)
        .headMap(Math.max(fromUs, untilUs) + 1)
        .values()
        .forEach(ofInstant -> rosters.addAll(ofInstant.values()));
    return rosters;
  }

  /** Oldest first. */
  public List<Revision> revisionsOf(String query) {
    return revisions.getOrDefault(query, List.of());
  }

  public Optional<Revision> revisionOf(Answer answer) {
    return revisionsOf(answer.query()).stream()
        .filter(revision -> revision.standing().revision() == answer.revision())
        .findAny();
  }

  /**
   * Each timetable that has been in force since an instant. One stays in force until the change
   * that replaces it must be known.
   */
  public Collection<Timetable> timetablesSince(long instantUs) {
    long committedUs = requireNonNull(timetables.floorKey(instantUs));
    while (knownUs(committedUs) > instantUs
        && replies.settingsDoneUs(requireNonNull(settingsRevisions.get(committedUs))) > instantUs) {
      committedUs = requireNonNull(timetables.lowerKey(committedUs));
    }
    return timetables.tailMap(committedUs).values();
  }

  /** Of those, the one with the longest lease. */
  public Timetable slowestTimetableSince(long instantUs) {
    return Collections.max(
        timetablesSince(instantUs), Comparator.comparingLong(Timetable::leaseUs));
  }

  @Override
  public void onApplied(Command command) {
    catalog().lastCompiled().stream().filter(StepSource::isId).forEach(this::noteQuery);
    if (command instanceof Command.PutQuery put) {
      noteQuery(put.id());
    } else if (command instanceof Command.DeleteQuery delete) {
      noteQuery(delete.id());
    } else if (command instanceof Command.Configure) {
      timetables.put(timeline.nowUs(), catalog().settings().timetable());
      settingsRevisions.put(timeline.nowUs(), catalog().revision());
    } else if (command instanceof FleetChange.PinZone pin) {
      hasPins |= pin.pins().limitAnyLabel();
    } else if (command instanceof Command.RecordRelays) {
      hasRelays = true;
    } else if (command instanceof TimeChange.SettleRoster) {
      enrolments.replaceAll(enrolment -> enrolment.settledBy(catalog().rosters()));
      postponeUnsettled();
      enrolments.stream()
          .map(enrolment -> enrolment.roster().version())
          .filter(catalog().rosters()::isSettledUpTo)
          .forEach(version -> settledUs.putIfAbsent(version, timeline.nowUs()));
    } else if (command instanceof TimeChange.RescheduleQueries) {
      catalog().queries().values().forEach(this::noteDate);
    }
    if (!(command instanceof Command.PutQuery
        || command instanceof Command.DeleteQuery
        || command instanceof PageChange
        || command instanceof FleetChange.MarkOutliers)) {
      clusterChangedUs = timeline.nowUs();
    }
    Roster latest = catalog().rosters().latest();
    if (latest.version() != enrolments.get(enrolments.size() - 1).roster().version()) {
      long startUs = catalog().rosters().latestStartUs();

      enrolments.add(new Enrolment(latest, timeline.nowUs(), startUs, startUs));
    }
    narrowedRanges.onApplied(command, latest, timeline.nowUs());
    followers.forEach(follower -> follower.accept(command));
  }

  @Override
  public void onReplaced() {
    throw new IllegalStateException("this replica is given every entry");
  }

  /** A change that is settled for a later beat takes those that are proposed after it along. */
  private void postponeUnsettled() {
    RosterHistory rosters = catalog().rosters();
    for (int index = 1; index < enrolments.size(); index++) {
      Enrolment one = enrolments.get(index);
      if (!rosters.isSettledUpTo(one.roster().version())) {
        long notBeforeUs = Math.min(enrolments.get(index - 1).startUs(), rosters.latestStartUs());
        long startUs = Math.max(one.startUs(), notBeforeUs);
        enrolments.set(
            index, new Enrolment(one.roster(), one.committedUs(), one.proposedUs(), startUs));
      }
    }
  }

  /** A query that is dated anew keeps its revision, and its schema as it was put. */
  private void noteDate(StandingQuery standing) {
    List<Revision> history = revisionsOf(standing.id());
    if (!history.isEmpty()) {
      StandingQuery dated = standing.withQuery(history.get(history.size() - 1).standing().query());
      history.set(history.size() - 1, new Revision(dated, Long.MAX_VALUE));
    }
  }

  private void noteQuery(String id) {
    StandingQuery standing = catalog().queries().get(id);
    List<Revision> history = revisions.computeIfAbsent(id, query -> new ArrayList<>());
    Revision last = history.isEmpty() ? null : history.get(history.size() - 1);
    if (last != null && last.untilUs() == Long.MAX_VALUE) {
      if (standing != null
          && last.standing()
              .equals(
                  standing.withQuery(
                      standing
                          .query()
                          .withDeclared(
                              last.standing().query().expression().schema().isDeclared())))) {
        return;
      }
      history.set(history.size() - 1, new Revision(last.standing(), timeline.nowUs()));
    }
    if (standing != null) {
      history.add(new Revision(standing, Long.MAX_VALUE));
    }
  }
}
