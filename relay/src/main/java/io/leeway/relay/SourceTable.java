package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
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
import org.jspecify.annotations.Nullable;

/** Every source that a relay knows of: those on the zone's roster, and those asking to be. */
final class SourceTable {
  private static final int LIMIT = 2 * Zone.MAX_SOURCES;

  /** A source that is not on the roster is forgotten after this many leases of silence. */
  private static final int STRANGER_LEASES = 3;

  private final Map<String, SourceState> byId = new LinkedHashMap<>();
  private final Set<SourceState> moved = new LinkedHashSet<>();
  private List<SourceState> roster = List.of();

  /** Null if the relay is full. */
  @Nullable SourceState admit(String id, long nowUs) {
    return byId.size() < LIMIT ? named(id, nowUs) : byId.get(id);
  }

  @Nullable SourceState find(String id) {
    return byId.get(id);
  }

  Collection<SourceState> all() {
    return byId.values();
  }

  /** By position. */
  List<SourceState> roster() {
    return roster;
  }

  void assign(List<Enrolled> sources, long nowUs) {
    roster.forEach(state -> state.place(-1));
    roster = sources.stream().map(source -> named(source.id(), nowUs)).toList();
    for (int position = 0; position < roster.size(); position++) {
      roster.get(position).place(position);
    }
  }

  void locate(SourceState state, InetSocketAddress address) {
    if (state.locate(address)) {
      moved.add(state);
    }
  }

  /** Another relay's word for an address gives way to hearing from the agent itself. */
  void learn(AgentAddresses directory, long nowUs) {
    for (Listing listing : directory.listings()) {
      SourceState state = admit(listing.source(), nowUs);
      if (state != null && !state.isAwaited(nowUs)) {
        state.locate(listing.address());
      }
    }
  }

  /** A new coordinator knows no addresses. */
  void relist() {
    moved.addAll(byId.values());
  }

  /** The addresses that the coordinator has not been told. */
  List<Listing> takeListings() {
    List<Listing> listings = new ArrayList<>();
    for (SourceState state : moved) {
      InetSocketAddress address = state.address();
      if (address != null) {
        listings.add(new Listing(state.id(), address));
      }
    }
    moved.clear();
    return listings;
  }

  /** How the agents heard since a time differ from the roster. */
  RosterRequests applications(List<Enrolled> enrolled, long sinceUs, long nowUs) {
    List<Member> joining = new ArrayList<>();
    List<String> leaving = new ArrayList<>();
    for (SourceState state : byId.values()) {
      Incarnation run = state.incarnation();
      if (run == null || state.heardAtUs() < sinceUs) {
        continue;
      }
      int position = state.position();
      // Neither twin may retire or relabel the id. But off the roster, nobody would miss it.
      if (position >= 0 && state.isTwinned(nowUs)) {
        continue;
      }
      if (state.isLeaving()) {
        if (position >= 0) {
          leaving.add(state.id());
        }
      } else if (position < 0
          ? state.isApplying()
          : enrolled.get(position).fingerprint() != run.fingerprint()) {
        joining.add(run.member());
      }
    }
    return new RosterRequests(joining, leaving);
  }

  void forgetStrangers(long nowUs, Timetable timetable) {
    long cutoffUs = nowUs - STRANGER_LEASES * timetable.leaseUs();
    byId.values().removeIf(state -> state.position() < 0 && state.heardAtUs() < cutoffUs);
  }

  private SourceState named(String id, long nowUs) {
    return byId.computeIfAbsent(id, absent -> new SourceState(id, nowUs));
  }
}
