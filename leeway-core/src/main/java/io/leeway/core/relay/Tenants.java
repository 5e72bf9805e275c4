package io.leeway.core.relay;

import io.leeway.core.link.Applications;
import io.leeway.core.link.Assignment.Enrolled;
import io.leeway.core.link.Directory;
import io.leeway.core.link.Directory.Listing;
import io.leeway.core.relay.Tenant.Incarnation;
import io.leeway.core.roster.Member;
import io.leeway.core.roster.Zone;
import io.leeway.protocol.time.Rhythm;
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
final class Tenants {
  private static final int LIMIT = 2 * Zone.MAX_SOURCES;

  /** A source that is not on the roster is forgotten after this many leases of silence. */
  private static final int STRANGER_LEASES = 3;

  private final Map<String, Tenant> byId = new LinkedHashMap<>();
  private final Set<Tenant> moved = new LinkedHashSet<>();
  private List<Tenant> roster = List.of();

  /** Null if the relay is full. */
  @Nullable Tenant admit(String id, long nowUs) {
    return byId.size() < LIMIT ? named(id, nowUs) : byId.get(id);
  }

  @Nullable Tenant find(String id) {
    return byId.get(id);
  }

  Collection<Tenant> all() {
    return byId.values();
  }

  /** By position. */
  List<Tenant> roster() {
    return roster;
  }

  void assign(List<Enrolled> sources, long nowUs) {
    roster.forEach(tenant -> tenant.place(-1));
    roster = sources.stream().map(source -> named(source.id(), nowUs)).toList();
    for (int position = 0; position < roster.size(); position++) {
      roster.get(position).place(position);
    }
  }

  void locate(Tenant tenant, InetSocketAddress address) {
    if (tenant.locate(address)) {
      moved.add(tenant);
    }
  }

  /** Another relay's word for an address gives way to hearing from the agent itself. */
  void learn(Directory directory, long nowUs) {
    for (Listing listing : directory.listings()) {
      Tenant tenant = admit(listing.source(), nowUs);
      if (tenant != null && !tenant.isAwaited(nowUs)) {
        tenant.locate(listing.address());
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
    for (Tenant tenant : moved) {
      InetSocketAddress address = tenant.address();
      if (address != null) {
        listings.add(new Listing(tenant.id(), address));
      }
    }
    moved.clear();
    return listings;
  }

  /** How the agents heard since a time differ from the roster. */
  Applications applications(List<Enrolled> enrolled, long sinceUs, long nowUs) {
    List<Member> joining = new ArrayList<>();
    List<String> leaving = new ArrayList<>();
    for (Tenant tenant : byId.values()) {
      Incarnation run = tenant.incarnation();
      if (run == null || tenant.heardAtUs() < sinceUs) {
        continue;
      }
      int position = tenant.position();
      // Neither twin may retire or relabel the id. But off the roster, nobody would miss it.
      if (position >= 0 && tenant.isTwinned(nowUs)) {
        continue;
      }
      if (tenant.isLeaving()) {
        if (position >= 0) {
          leaving.add(tenant.id());
        }
      } else if (position < 0
          ? tenant.isApplying()
          : enrolled.get(position).fingerprint() != run.fingerprint()) {
        joining.add(run.member());
      }
    }
    return new Applications(joining, leaving);
  }

  void forgetStrangers(long nowUs, Rhythm rhythm) {
    long cutoffUs = nowUs - STRANGER_LEASES * rhythm.leaseUs();
    byId.values().removeIf(tenant -> tenant.position() < 0 && tenant.heardAtUs() < cutoffUs);
  }

  private Tenant named(String id, long nowUs) {
    return byId.computeIfAbsent(id, absent -> new Tenant(id, nowUs));
  }
}
