package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.probe.SubjectNumbers;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

    void sendToRelay(RelaySession relaySession, Frame frame);

    /** Returns the latest that the time can be. */
    long latestTimeUs();

    Progress progress();
  }

  private final TermRegistry registry;
  private final Context context;
  private final Map<Integer, ZonePlan> byZone = new TreeMap<>();
  private final BitSet zones = new BitSet();
  private boolean hasNewSessions;
  private long zonesGained;
  private long additions;
  private long addedVersion;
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
    return zone == null ? -1 : zone.numberOf(subject);
  }

  @Override
  public void send() {
    byZone.values().forEach(this::send);
  }

  void send(ZonePlan zone) {
    zone.wantAdditionsBy(context.latestTimeUs());
    Plan plan = zone.takeChanges();
    if (plan != null) {
      context.sendToRelay(zone.session(), plan);
      context.progress().onStep();
    }
  }

  /**
   * Leaves the sessions that have ended out of plans. Their rules are kept, for the zone's next
   * session to inherit.
   */
  void noteEndedSessions() {
    Map<Integer, RelaySession> sessions = context.relaySessions();
    byZone.forEach((number, zone) -> zones.set(number, sessions.get(number) == zone.session()));
  }

  public List<ZonePlan> all() {
    return zones.stream().mapToObj(number -> requireNonNull(byZone.get(number))).toList();
  }

  /** Returns how many times a zone has come without any rules, as it does in a failover. */
  long zonesGained() {
    return zonesGained;
  }

  /** Returns how many times terms have been added to sessions. */
  long additions() {
    return additions;
  }

  boolean hasSubjectsOf(LiveTerm term, Roster roster) {
    context.progress().onStep();
    return term.resolveMembers(roster).slicesIn(zones).stream()
        .anyMatch(slice -> subjectOf(term, slice) != null);
  }

  /** Returns a term's subjects in this coordinator's zones. */
  List<PlannedSubject> subjectsOf(LiveTerm term, Roster roster) {
    List<PlannedSubject> subjects = new ArrayList<>();
    for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
      PlannedSubject subject = subjectOf(term, slice);
      if (subject != null) {
        subjects.add(subject);
      }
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

  private @Nullable PlannedSubject subjectOf(LiveTerm term, Slice slice) {
    return requireNonNull(byZone.get(slice.zone().number())).subjectOf(term);
  }

  /** Follows the zones that have changed, and adds the terms that any session lacks. */
  private void catchUp() {
    Map<Integer, ZonePlan> earlier = new HashMap<>(byZone);
    BitSet newZones = adoptSessions();
    Roster roster = context.rosterInFocus();
    for (ZonePlan zone : byZone.values()) {
      if (zone.zone() != zone.session().zone()) {
        reassign(zone, roster);
      }
    }
    if (!newZones.isEmpty() || registry.version() != addedVersion) {
      earlier.keySet().removeIf(number -> !newZones.get(number));
      addTerms(roster, newZones, earlier);
    }
    // A warmup ends only now, when the subjects that take over its expression have been added.
    byZone.values().forEach(zone -> zone.planWarmups(this::queriesLookingBack));
  }

  /** Takes, for each new zone that has one, the plan of its last session. */
  private void addTerms(Roster roster, BitSet newZones, Map<Integer, ZonePlan> earlier) {
    for (LiveTerm term : registry.terms()) {
      BitSet toAdd = term.serial() > addedVersion ? zones : newZones;
      if (!toAdd.isEmpty() && term.existsIn(roster)) {
        for (Slice slice : term.resolveMembers(roster).slicesIn(toAdd)) {
          ZonePlan zone = requireNonNull(byZone.get(slice.zone().number()));
          ZonePlan last = earlier.get(slice.zone().number());
          zone.add(
              term,
              membersOf(term, zone.zone(), roster),
              last == null ? null : last.subjectOf(term));
        }
        context.progress().onStep();
      }
    }
    addedVersion = registry.version();
    additions++;
  }

  /** Looks only at the terms that select a server which has come, gone or changed. */
  private void reassign(ZonePlan zone, Roster roster) {
    Zone next = zone.session().zone();
    Map<LiveTerm, Positions> members = new LinkedHashMap<>();
    for (LiveTerm term : registry.termsChangedBetween(zone.zone(), next)) {
      if (term.existsIn(roster)) {
        members.put(term, membersOf(term, next, roster));
      }
    }
    send(zone);
    zone.reassign(members);
    send(zone);
    additions++;
  }

  private static Positions membersOf(LiveTerm term, Zone zone, Roster roster) {
    if (roster.zone(zone.number()) != zone) {
      return zone.membersOf(term.term());
    }
    Slice slice = term.resolveMembers(roster).slice(zone.number());
    return slice == null ? Positions.NONE : slice.positions();
  }

  /** Returns the zones whose sessions are new. */
  private BitSet adoptSessions() {
    Map<Integer, RelaySession> sessions = context.relaySessions();
    BitSet newZones = new BitSet();
    byZone.keySet().retainAll(sessions.keySet());
    zones.clear();
    sessions.forEach(
        (number, session) -> {
          zones.set(number);
          if (planOf(session) == null) {
            zonesGained += byZone.put(number, new ZonePlan(session)) == null ? 1 : 0;
            newZones.set(number);
          }
        });
    hasNewSessions = false;
    return newZones;
  }
}
