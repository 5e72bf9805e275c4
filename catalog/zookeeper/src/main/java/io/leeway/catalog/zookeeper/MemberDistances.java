package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.RoundTrip;
import java.util.HashMap;
import java.util.Map;

/** The round trips from this member to the others. Any thread may call. */
class MemberDistances {
  static final long UNKNOWN = Long.MAX_VALUE;

  private final int members;
  private final Map<Integer, RoundTrip> roundTrips = new HashMap<>();

  MemberDistances(int members) {
    this.members = members;
  }

  synchronized void onSample(int member, long tookUs) {
    roundTrips.computeIfAbsent(member, any -> new RoundTrip()).onSample(tookUs);
  }

  /** To the farthest member that has been measured. */
  synchronized long longestUs() {
    return roundTrips.values().stream().mapToLong(RoundTrip::leastUs).max().orElse(0);
  }

  /** How long this member would wait for a majority if it led, or {@link #UNKNOWN}. */
  synchronized long toQuorumUs() {
    int followersNeeded = members / 2;
    if (followersNeeded == 0) {
      return 0;
    }
    return roundTrips.values().stream()
        .mapToLong(RoundTrip::leastUs)
        .sorted()
        .skip(followersNeeded - 1)
        .findFirst()
        .orElse(UNKNOWN);
  }
}
