package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.probe.SubjectNumbers;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Subject;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.PlanningTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the layout of each of this coordinator's sessions in step with the terms. A new session is
 * sent its whole layout at once, since its relay can say nothing without it. After that it is sent
 * only changes.
 */
public final class ZonePlans implements SubjectNumbers {
  /** The rest of the coordinator. */
  public interface Context {
    /** Returns the roster that relays should have now. */
    Roster rosterInFocus();

    /** Returns the sessions with the active relays, by zone number. */
    Map<Integer, RelaySession> relaySessions();

    boolean isUntrusted(Zone zone);

    void sendToRelay(RelaySession relaySession, Frame frame);

    /** Returns the latest that the time can be. */
    long latestTimeUs();

    Progress progress();

    default Workers workers() {
      return Workers.NONE;
    }
  }

  /** Work on a subject takes about as long as on so many cells of a digest. */
  private static final int CELLS_PER_SUBJECT = 5;

  private final TermRegistry registry;
  private final Context context;
  private final Map<Integer, ZonePlan> byZone = new TreeMap<>();
  private final TermSubjects ofTerms = new TermSubjects();
  private final BitSet zones = new BitSet();
  private boolean hasNewSessions;
  private boolean hasEndedSessions;
  private long addedVersion;
  private long addedSerial;
  private Set<Expression> lookingBack = Set.of();
  private long lookingBackVersion;
  private long addAtUs = Long.MIN_VALUE;

  public ZonePlans(TermRegistry registry, Context context) {
    this.registry = registry;
    this.context = context;
  }

  public void onSession() {
    hasNewSessions = true;
  }

  /**
   * Sends the layouts of new sessions and the subjects of new terms, and returns when to be called
   * again.
   */
  public long poll(long nowUs) {
    boolean hasNewTerms = registry.version() != addedVersion;
    if (hasNewSessions || (hasNewTerms && nowUs >= addAtUs)) {
      addAtUs = nowUs + PlanningTimes.LAYOUT_CHANGE_US;
      catchUp();
      send();
    }
    if (registry.hasNewlyShedOrResumed()) {
      for (LiveTerm term : registry.takeShedOrResumed()) {
        ofTerms.of(term).forEach(subject -> subject.zone().onDemandChanged(subject));
      }
      send();
    }
    return registry.version() == addedVersion ? Long.MAX_VALUE : addAtUs;
  }

  @Override
  public int require(RelaySession session, LiveTerm term, Positions sources) {
    if (hasNewSessions || registry.version() != addedVersion) {
      catchUp();
    }
    ZonePlan zone = planOf(session);
    PlannedSubject subject = zone == null ? null : zone.findOrAdd(term, sources);
    return subject == null ? -1 : subject.number();
  }

  @Override
  public int numberOf(RelaySession session, Subject subject) {
    ZonePlan zone = planOf(session);
    // Even a probe that names no value tells that a result is near its bound or its threshold.
    return zone == null || zone.isUntrusted() ? -1 : zone.numberOf(subject);
  }

  @Override
  public void send() {
    send(List.copyOf(byZone.values()));
  }

  /**
   * Draws up and encodes the changes of some zones side by side. A plan that has been recorded is
   * sent.
   */
  void send(List<ZonePlan> some) {
    long latestUs = context.latestTimeUs();
    for (ZonePlan zone : some) {
      zone.setUntrusted(context.isUntrusted(zone.zone()));
      zone.wantAdditionsBy(latestUs);
    }
    @Nullable Frame[] plans = new Frame[some.size()];
    long subjects = some.stream().mapToLong(ZonePlan::subjectsToSend).sum();
    boolean isShared = lanesFor(subjects) > 1;
    try {
      forEach(
          some.size(),
          subjects,
          index -> {
            Plan plan = some.get(index).takeChanges();
            plans[index] = plan;
            if (plan != null && isShared) {
              plans[index] = new EncodedFrame(plan);
            }
          });
    } finally {
      for (int index = 0; index < plans.length; index++) {
        Frame plan = plans[index];
        if (plan != null) {
          context.sendToRelay(some.get(index).session(), plan);
          context.progress().onStep();
        }
      }
    }
  }

  /**
   * Runs so many tasks, side by side if they go through enough subjects in all. No two of them may
   * change the same zone, and none may change anything else that another reads.
   */
  void forEach(int tasks, long subjects, IntConsumer task) {
    context.workers().forEach(tasks, CELLS_PER_SUBJECT * subjects, task);
  }

  /** Returns how many threads can share some work. */
  int threads() {
    return 1 + context.workers().count();
  }

  /** Returns among how many threads it is worth sharing some work on so many subjects. */
  int lanesFor(long subjects) {
    return 1 + context.workers().helpersFor(CELLS_PER_SUBJECT * subjects);
  }

  /**
   * Leaves the sessions that have ended out of plans. Their rules are kept, for the zone's next
   * session to inherit.
   */
  void noteEndedSessions() {
    Map<Integer, RelaySession> sessions = context.relaySessions();
    byZone.forEach((number, zone) -> zones.set(number, sessions.get(number) == zone.session()));
    hasEndedSessions = zones.cardinality() < byZone.size();
  }

  public List<ZonePlan> all() {
    return zones.stream().mapToObj(number -> requireNonNull(byZone.get(number))).toList();
  }

  TermSubjects ofTerms() {
    return ofTerms;
  }

  /** Returns a term's subjects in the sessions that have not ended. */
  List<PlannedSubject> subjectsOf(LiveTerm term) {
    context.progress().onStep();
    List<PlannedSubject> subjects = new ArrayList<>(ofTerms.of(term));
    if (hasEndedSessions) {
      subjects.removeIf(subject -> !zones.get(subject.zone().zone().number()));
    }
    return subjects;
  }

  /** Returns null if the session has not been sent a layout, or has ended. */
  public @Nullable ZonePlan planOf(RelaySession session) {
    ZonePlan zone = byZone.get(session.zone().number());
    return zone != null && zone.session() == session ? zone : null;
  }

  private Set<Expression> queriesLookingBack() {
    if (lookingBackVersion != registry.version()) {
      lookingBackVersion = registry.version();
      Set<Expression> found =
          registry.queries().stream()
              .filter(query -> !query.isSuspended())
              .map(query -> query.standing().query().expression())
              .filter(Warmups::looksBack)
              .collect(Collectors.toCollection(LinkedHashSet::new));
      lookingBack = found.equals(lookingBack) ? lookingBack : found;
    }
    return lookingBack;
  }

  /** Follows the zones that have changed, and adds the terms that any session lacks. */
  private void catchUp() {
    Map<Integer, RelaySession> sessions = context.relaySessions();
    Roster roster = context.rosterInFocus();
    if (hasNewSessions) {
      // Grouped queries have terms only in admitted rosters, and agents drop what a layout lacks.
      registry.admit(roster);
    }
    hasNewSessions = false;
    for (int number : List.copyOf(byZone.keySet())) {
      if (!sessions.containsKey(number)) {
        requireNonNull(byZone.remove(number)).end();
      }
    }
    zones.clear();
    List<ZonePlan> changed = new ArrayList<>();
    sessions.forEach(
        (number, session) -> {
          zones.set(number);
          ZonePlan zone = planOf(session);
          if (zone == null) {
            adopt(session, roster);
          } else if (zone.zone() != session.zone()) {
            changed.add(zone);
          }
        });
    reassign(changed, roster);
    addNewTerms(roster);
    List<LiveTerm> shared = registry.takeNewlyShared();
    byZone.values().forEach(zone -> zone.promoteShared(shared));
    // A warmup ends only now, when the subjects that take over its expression have been added.
    byZone.values().forEach(zone -> zone.planWarmups(this::queriesLookingBack));
  }

  /** Gives a new session the terms that the others have, with the rules of its last one if any. */
  private void adopt(RelaySession session, Roster roster) {
    ZonePlan zone = new ZonePlan(session, ofTerms);
    Zone next = session.zone();
    ZonePlan last = byZone.put(next.number(), zone);
    Map<LiveTerm, Positions> members =
        membersChangedBetween(Zone.empty(next.number(), next.name()), next, roster);
    if (last == null) {
      members.forEach(zone::adopt);
    } else {
      members.forEach((term, sources) -> zone.add(term, sources, last.subjectOf(term)));
      last.end();
    }
  }

  private void addNewTerms(Roster roster) {
    for (LiveTerm term : registry.index().addedSince(addedSerial)) {
      if (term.existsIn(roster)) {
        for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
          ZonePlan zone = requireNonNull(byZone.get(slice.zone().number()));
          zone.add(term, membersOf(term, zone.zone(), roster), null);
        }
        context.progress().onStep();
      }
    }
    addedSerial = registry.index().lastSerial();
    addedVersion = registry.version();
  }

  /** Looks only at the terms that select a server which has come, gone or changed. */
  private Map<LiveTerm, Positions> membersChangedBetween(Zone before, Zone next, Roster roster) {
    List<LiveTerm> changed = registry.index().changedBetween(before, next, roster);
    changed.sort(Comparator.comparingLong(LiveTerm::serial));
    Map<LiveTerm, Positions> members = new LinkedHashMap<>();
    for (LiveTerm term : changed) {
      if (term.serial() <= addedSerial && term.existsIn(roster)) {
        members.put(term, membersOf(term, next, roster));
        context.progress().onStep();
      }
    }
    return members;
  }

  private void reassign(List<ZonePlan> changed, Roster roster) {
    send(changed);
    for (ZonePlan zone : changed) {
      zone.reassign(membersChangedBetween(zone.zone(), zone.session().zone(), roster));
    }
    send(changed);
  }

  private static Positions membersOf(LiveTerm term, Zone zone, Roster roster) {
    if (roster.zone(zone.number()) != zone) {
      return zone.membersOf(term.term());
    }
    Slice slice = term.resolveMembers(roster).slice(zone.number());
    return slice == null ? Positions.NONE : slice.positions();
  }
}
