package io.leeway.model.profile;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.model.profile.HolderIndex.Resting;
import io.leeway.model.profile.HolderIndex.RestingKind;
import io.leeway.model.profile.ProfileRecord.Rest;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The servers in maintenance that may have had a term's series, by their profiles.
 *
 * @param listedInServiceUntilUs when a member in service last listed the term's metrics. It is
 *     {@link ProfileRecord#NEVER} if one still does, so that only labels or values can tell
 */
public record RestingHolders(List<Holder> holders, long listedInServiceUntilUs) {
  public static final RestingHolders NONE = new RestingHolders(List.of(), Long.MIN_VALUE);

  private static final Rest JUST_BEGUN = new Rest(ProfileRecord.NEVER, false);

  /**
   * Stands for those of one kind, by the last of them to list the metrics.
   *
   * @param rest how its maintenance began, which is never if that is yet to be recorded
   * @param listedUntilUs when it stopped listing the metrics, which may be never
   */
  public record Holder(Rest rest, long listedUntilUs) {
    /** Returns when it stopped giving the series to queries, if it ever gave them. */
    public long heldUntilUs() {
      return Math.min(rest.sinceUs(), listedUntilUs);
    }
  }

  /**
   * Tests each kind of server in maintenance once, however many there are of it. It looks at the
   * servers in service only if some holder is in maintenance.
   */
  public static RestingHolders of(Term term, SoughtSeries sought, Roster roster, ProfileView view) {
    Set<Holder> holders = new LinkedHashSet<>(0);
    for (Zone zone : roster.zonesWithMaintenance()) {
      BitSet selected = zone.findSelected(term.selector());
      if (selected.isEmpty()) {
        continue;
      }
      view.of(zone)
          .indexOf(zone)
          .resting()
          .forEach(
              (kind, resting) -> {
                long untilUs =
                    resting.positions().intersects(selected)
                            && kind.gauges().mayHave(MemberSet.metricOf(term))
                        ? lastListedUntilUs(sought, kind, resting, selected)
                        : Long.MIN_VALUE;
                if (untilUs != Long.MIN_VALUE) {
                  Rest rest = requireNonNullElse(kind.names().rest(), JUST_BEGUN);
                  holders.add(new Holder(rest, untilUs));
                }
              });
    }
    return holders.isEmpty()
        ? NONE
        : new RestingHolders(
            List.copyOf(holders), listedInServiceUntilUs(term, sought, roster, view));
  }

  /**
   * Returns whether one of them was the last server to list the metrics. One that was already
   * silent may have lost them at any time, so it counts only if no server in service has had them.
   *
   * @param seenUs a beat at which some server is known to have had the series
   */
  public boolean includeTheLastSince(long seenUs) {
    long rivalUs = Math.max(seenUs, listedInServiceUntilUs);
    return holders.stream()
        .filter(holder -> !holder.rest().wasSilent() || listedInServiceUntilUs == Long.MIN_VALUE)
        .anyMatch(holder -> holder.heldUntilUs() > rivalUs);
  }

  /**
   * Values of labels can make each server's record unlike the others. They only rule series out, so
   * the search ends at the first record that does as well as the names alone.
   */
  private static long lastListedUntilUs(
      SoughtSeries sought, RestingKind kind, Resting resting, BitSet selected) {
    long byNamesUs = listedUntilUs(sought, kind.gauges(), kind.names());
    long latestUs = Long.MIN_VALUE;
    for (Map.Entry<ProfileRecord, BitSet> alike : resting.byRecord().entrySet()) {
      if (latestUs == byNamesUs) {
        break;
      } else if (alike.getValue().intersects(selected)) {
        latestUs = Math.max(latestUs, listedUntilUs(sought, kind.gauges(), alike.getKey()));
      }
    }
    return latestUs;
  }

  private static long listedInServiceUntilUs(
      Term term, SoughtSeries sought, Roster roster, ProfileView view) {
    long latestUs = Long.MIN_VALUE;
    for (Zone zone : roster.zones()) {
      ZoneProfiles profiles = view.of(zone);
      for (Map.Entry<String, ProfileRecord> gone : profiles.retired().entrySet()) {
        Member member =
            Member.unheard(gone.getKey(), requireNonNull(gone.getValue().labelsIfRetired()));
        if (member.isSelectedBy(term.selector())) {
          latestUs = Math.max(latestUs, listedUntilUs(sought, member.metrics(), gone.getValue()));
        }
      }
      Holding holding = profiles.holdersOf(sought, zone);
      if (holding.holders().isEmpty() && holding.former().isEmpty()) {
        continue;
      }
      BitSet members = zone.findMembers(term);
      BitSet candidates = (BitSet) holding.holders().clone();
      candidates.or(holding.former());
      members.and(candidates);
      for (Member member : members.stream().mapToObj(zone::member).toList()) {
        latestUs =
            Math.max(latestUs, listedUntilUs(sought, member.metrics(), profiles.of(member.id())));
        if (latestUs == ProfileRecord.NEVER) {
          return latestUs;
        }
      }
    }
    return latestUs;
  }

  private static long listedUntilUs(
      SoughtSeries sought, MemberMetrics metrics, @Nullable ProfileRecord record) {
    List<String> gauges = metrics.names();
    return (record == null ? ProfileRecord.of(Profile.EMPTY) : record)
        .listedUntilUs(profile -> sought.mayBeAmongValuesOf(profile, gauges::contains));
  }
}
