package io.leeway.model.profile;

import io.leeway.model.roster.Zone;

/** What one coordinator knows of every zone's profiles, whether or not the zone is heard. */
public interface ProfileView {
  ProfileView NONE = zone -> ZoneProfiles.none();

  ZoneProfiles of(Zone zone);
}
