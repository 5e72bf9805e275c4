package io.leeway.coordinator.profile;

import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The profiles of the whole fleet's servers in maintenance. An {@code absent} is excused only for
 * the last server to have had its series, so a later holder is remembered for as long as they rest.
 */
final class RestingProfiles {
  private final Roster roster;
  private final ProfileView view;

  /** By profile, when the first of its servers' maintenance began. It is filled on demand. */
  private final Map<Profile, Long> sinceUs = new HashMap<>();

  RestingProfiles(Roster roster, ProfileView view) {
    this.roster = roster;
    this.view = view;
  }

  boolean isEmpty() {
    return roster.zonesWithMaintenance().isEmpty();
  }

  /**
   * Returns whether a server that was resting by a former profile's end has a name that it lost.
   */
  boolean wereOutlastedBy(ProfileRecord.Former former, Profile listed) {
    if (sinceUs.isEmpty()) {
      roster.zonesWithMaintenance().forEach(this::add);
    }
    return sinceUs.entrySet().stream()
        .anyMatch(
            resting ->
                resting.getValue() < former.untilUs()
                    && resting.getKey().hasNameLostBetween(former.profile(), listed));
  }

  private void add(Zone zone) {
    for (String server : zone.maintenance().keySet()) {
      ProfileRecord record = view.of(zone).of(server);
      if (record != null) {
        // The start of another zone's maintenance may be on its way to the catalog.
        long startUs = record.rest() == null ? Long.MIN_VALUE : record.rest().sinceUs();
        List<String> gauges = zone.member(zone.positionOf(server)).metrics().names();
        Stream.concat(record.profiles(), Stream.of(Profile.EMPTY.withGauges(gauges)))
            .forEach(it -> sinceUs.merge(it.withoutValues(), startUs, Math::min));
      }
    }
  }
}
