package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Profiles;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Finds the members of an alert that are pushed its metrics, or lately were. */
final class PushedServers {
  private PushedServers() {}

  /**
   * Returns no more than so many. It looks through no member unless some profile has such a job.
   */
  static Set<String> among(
      List<Witnesses> terms, Collection<String> metrics, Profiles profiles, int most) {
    Set<Profile> pushed =
        profiles
            .distinct()
            .filter(profile -> profile.jobs().stream().anyMatch(job -> isPushed(job, metrics)))
            .collect(Collectors.toSet());
    Set<String> servers = new TreeSet<>();
    for (int term = 0; !pushed.isEmpty() && term < terms.size(); term++) {
      for (MemberSet.Slice slice : terms.get(term).members().slices()) {
        ZoneProfiles ofZone = profiles.of(slice.zone());
        for (int index = 0; index < slice.positions().size() && servers.size() < most; index++) {
          String server = slice.zone().member(slice.positions().get(index)).id();
          ProfileRecord record = ofZone.of(server);
          if (record != null && record.profiles().anyMatch(pushed::contains)) {
            servers.add(server);
          }
        }
      }
    }
    return servers;
  }

  private static boolean isPushed(Job job, Collection<String> metrics) {
    return job.names().includes(Job.PUSHED) && metrics.stream().anyMatch(job.names()::includes);
  }
}
