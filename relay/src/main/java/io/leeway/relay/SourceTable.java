package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.StandIns;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every source that a relay knows of: those on the zone's roster, and those asking to be. */
final class SourceTable {
  private static final int MAX_SOURCES = 2 * Zone.MAX_SOURCES;

  /** A source that is not on the roster is forgotten after this many leases of silence. */
  private static final int UNENROLLED_LEASES = 3;

  private final Map<String, SourceState> byId = new LinkedHashMap<>();
  private final Set<SourceState> unsentAddresses = new LinkedHashSet<>();
  private final Newcomers newcomers = new Newcomers();
  private List<SourceState> roster = List.of();
  private List<String> lastGauges = List.of();
  private long ownerChangedAtUs = Long.MIN_VALUE / 2;

  /** Null if the relay is full. */
  @Nullable SourceState admit(String id, long nowUs) {
    return byId.size() < MAX_SOURCES ? findOrAdd(id, nowUs) : byId.get(id);
  }

  @Nullable SourceState find(String id) {
    return byId.get(id);
  }

  /**
   * Returns an equal list of interned names. A zone's agents mostly have the same gauges, and so
   * share one list, which every report is read by.
   */
  List<String> intern(List<String> gauges) {
    if (!gauges.equals(lastGauges)) {
      lastGauges = gauges.stream().map(String::intern).toList();
    }
    return lastGauges;
  }

  Collection<SourceState> all() {
    return byId.values();
  }

  Newcomers newcomers() {
    return newcomers;
  }

  /** Returns the sources by position. A vacant slot has one with no id, which is never heard. */
  List<SourceState> roster() {
    return roster;
  }

  /** The relay has lost its owner, or is about to take a new one's first assignment. */
  void onOwnerChanged(long nowUs) {
    ownerChangedAtUs = nowUs;
  }

  /**
   * Whether a relay that took over from this one may not contact a source. It contacts only those
   * that are enrolled, at the addresses that were passed on before the last owner's link failed.
   */
  boolean isNews(SourceState source) {
    long mayHaveFailedAtUs = ownerChangedAtUs - LivenessTimes.UNMEASURED.dropAfterUs();
    return source.position() < 0
        || source.hasMovedSince(mayHaveFailedAtUs - ReportTimes.ROSTER_BATCH_US);
  }

  /** Takes a new roster, and returns the sources that it drops. */
  List<SourceState> assign(List<Enrolled> sources, long nowUs) {
    List<SourceState> before = roster;
    roster.forEach(source -> source.place(-1));
    roster =
        sources.stream()
            .map(
                source ->
                    source.isVacant() ? new SourceState("", nowUs) : findOrAdd(source.id(), nowUs))
            .toList();
    for (int position = 0; position < roster.size(); position++) {
      roster.get(position).place(position);
      roster.get(position).bind(sources.get(position), ownerChangedAtUs);
    }
    return before.stream()
        .filter(source -> source.position() < 0 && !source.id().isEmpty())
        .toList();
  }

  /**
   * Stops applying for the sources whose comebacks were before their retirements, since a restored
   * catalog would not know of those. One that has been heard again goes on applying.
   */
  void endComebacks(List<String> retiredSince) {
    retiredSince.stream()
        .flatMap(id -> Stream.ofNullable(byId.get(id)))
        .filter(SourceState::isRejoining)
        .forEach(SourceState::onRefused);
  }

  void locate(SourceState source, InetSocketAddress address, long nowUs) {
    if (source.locate(address)) {
      source.noteMoved(nowUs);
      unsentAddresses.add(source);
    }
  }

  /**
   * Takes addresses from another relay, except for agents that this one has lately heard itself.
   */
  void learn(AgentAddresses addresses, long nowUs) {
    for (Listing listing : addresses.listings()) {
      SourceState source = admit(listing.source(), nowUs);
      if (source != null && !source.isAwaited(nowUs)) {
        source.locate(listing.address());
      }
    }
  }

  /** Whether it holds only enrolled sources, and the coordinator has been told where each is. */
  boolean isSettled() {
    return byId.size() == roster.stream().filter(source -> !source.id().isEmpty()).count()
        && unsentAddresses.isEmpty();
  }

  /** A new coordinator knows no addresses. */
  void markAddressesUnsent() {
    unsentAddresses.addAll(byId.values());
  }

  /** The addresses that the coordinator has not been told. */
  List<Listing> takeUnsentAddresses() {
    List<Listing> listings = new ArrayList<>();
    for (SourceState source : unsentAddresses) {
      InetSocketAddress address = source.address();
      if (address != null) {
        listings.add(new Listing(source.id(), address));
      }
    }
    unsentAddresses.clear();
    return listings;
  }

  /** How the agents heard since a time differ from the roster. */
  RosterRequests rosterRequests(List<Enrolled> enrolled, long sinceUs, long nowUs) {
    List<Member> joining = new ArrayList<>();
    List<String> leaving = new ArrayList<>();
    for (SourceState source : byId.values()) {
      Incarnation incarnation = source.incarnation();
      if (incarnation == null || source.heardAtUs() < sinceUs) {
        continue;
      }
      int position = source.position();
      // Two agents with one id may not retire or relabel it. They may enrol it, so that answers
      // show the conflict.
      if (position >= 0 && source.twins().mayBeTwinned(nowUs)) {
        continue;
      }
      if (source.isLeaving()) {
        if (position >= 0) {
          leaving.add(source.id());
        }
      } else if (position < 0 && source.isJoining()) {
        joining.add(incarnation.member());
      } else if (position >= 0 && !incarnation.isAs(enrolled.get(position))) {
        joining.add(incarnation.member());
      }
    }
    return new RosterRequests(joining, leaving);
  }

  /** Returns the twins, heard since a time, whose source's entry does not describe them all. */
  List<Member> unlikeTwins(Timetable timetable, long sinceUs, long nowUs) {
    return roster.stream()
        .filter(source -> source.isClaimedSince(sinceUs))
        .flatMap(source -> source.unlikeTwins(timetable, nowUs).stream())
        .toList();
  }

  /** Takes the roster's word for it that the sources whose twins have stand-ins may be twinned. */
  void expectTwins(Timetable timetable, long nowUs) {
    roster.stream()
        .filter(standIn -> StandIns.causeOf(standIn.id()) == StandIns.Cause.DUPLICATE)
        .flatMap(standIn -> Stream.ofNullable(byId.get(StandIns.serverOf(standIn.id()))))
        .filter(source -> source.position() >= 0)
        .forEach(source -> source.twins().expectTwins(nowUs, timetable));
  }

  void forgetUnenrolled(long nowUs, Timetable timetable) {
    long cutoffUs = nowUs - UNENROLLED_LEASES * timetable.leaseUs();
    byId.values()
        .removeIf(
            source ->
                source.position() < 0
                    && source.heardAtUs()
                        < (source.isApplying()
                            ? nowUs - CatalogTimes.APPLICANTS_KEPT_US
                            : cutoffUs));
  }

  /**
   * Returns the applicants that the roster has neither as themselves nor as stand-ins. A stand-in
   * answers only what was heard before a time.
   */
  List<SourceState> unansweredApplicants(String zone, long heardBeforeUs) {
    for (SourceState source : byId.values()) {
      if (source.isApplying() && source.heardAtUs() < heardBeforeUs && hasStandIn(source, zone)) {
        source.onRefused();
      }
    }
    return byId.values().stream().filter(SourceState::isApplying).toList();
  }

  /**
   * Returns the enrolled sources that were last heard since a time, and not as the roster has them.
   */
  List<SourceState> unansweredRelabellings(List<Enrolled> enrolled, long sinceUs) {
    return roster.stream()
        .filter(source -> source.heardAtUs() >= sinceUs && source.wantsRelabelling(enrolled))
        .toList();
  }

  boolean hasStandIn(SourceState source, String zone) {
    return StandIns.idsOf(source.id(), zone).stream().anyMatch(this::isEnrolled);
  }

  private boolean isEnrolled(String id) {
    SourceState source = byId.get(id);
    return source != null && source.position() >= 0;
  }

  private SourceState findOrAdd(String id, long nowUs) {
    return byId.computeIfAbsent(id, absent -> new SourceState(id, nowUs));
  }
}
