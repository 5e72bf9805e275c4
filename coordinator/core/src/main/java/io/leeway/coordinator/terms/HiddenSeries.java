package io.leeway.coordinator.terms;

import io.leeway.catalog.state.Profiles;
import io.leeway.model.profile.Holding;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.query.Query;
import io.leeway.model.query.RecordedName;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.SeriesSelector;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a reader of recorded names would leave out series that servers give under them. The
 * roster is searched only for a name that some server has, and only after a change.
 */
final class HiddenSeries {
  private @Nullable Query searched;
  private long rosterVersion;
  private long profilesEdition;
  private boolean wereFound;

  @SuppressWarnings("ReferenceEquality") // Each revision is another object.
  boolean areOf(Query query, Roster roster, Profiles profiles) {
    if (query.recorded().isEmpty() || query.usesFallback()) {
      return false;
    }
    if (query != searched
        || roster.version() != rosterVersion
        || profiles.edition() != profilesEdition) {
      searched = query;
      rosterVersion = roster.version();
      profilesEdition = profiles.edition();
      wereFound =
          query.recorded().stream()
              .filter(
                  it -> profiles.mayIncludeName(it.metric()) || roster.anyoneDeclares(it.metric()))
              .anyMatch(name -> isGivenIn(roster, profiles, name));
    }
    return wereFound;
  }

  private static boolean isGivenIn(Roster roster, Profiles profiles, RecordedName name) {
    SoughtSeries sought = SoughtSeries.of(SeriesSelector.of(name.metric()));
    for (Zone zone : roster.zones()) {
      ZoneProfiles ofZone = profiles.of(zone);
      Holding holding = ofZone.holdersOf(sought, zone);
      if (holding.holders().stream()
              .mapToObj(zone::member)
              .anyMatch(server -> mayRead(name, server, ofZone.of(server.id())))
          || holding.unprofiled().stream()
              .mapToObj(zone::member)
              .filter(server -> cannotListItsNames(ofZone.of(server.id())))
              .anyMatch(server -> name.mayRead(server::label, Map.of()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean cannotListItsNames(@Nullable ProfileRecord record) {
    return record != null && !record.listed().isListed();
  }

  private static boolean mayRead(RecordedName name, Member server, @Nullable ProfileRecord record) {
    if (record == null || server.metrics().names().contains(name.metric())) {
      return name.mayRead(server::label, Map.of());
    }
    return record
        .profiles()
        .flatMap(profile -> profile.jobs().stream())
        .filter(job -> job.names().includes(name.metric()))
        .anyMatch(job -> name.mayRead(server::label, job.labels()));
  }
}
