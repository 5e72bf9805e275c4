package io.leeway.model.profile;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HolderIndexTest {
  @Test
  void anIndexThatFollowsChangesFindsWhatANewOneDoes() {
    SoughtSeries sought =
        SoughtSeries.of(Query.parse("sum(rate(sent[10s])) within 1").expression().terms().get(0));
    List<ProfileRecord> records =
        List.of(ProfileRecord.of(Profile.EMPTY), ProfileRecord.of(Profile.UNLISTED));
    Random random = new Random(1);
    Zone zone = Zone.empty(0, "z");
    ZoneProfiles profiles = ZoneProfiles.none();
    for (int step = 1; step < 2_000; step++) {
      String id = "s" + random.nextInt(20);
      if (random.nextBoolean()) {
        SortedMap<String, Member> change = new TreeMap<>();
        change.put(id, random.nextInt(3) == 0 ? null : new Member(id, new TreeMap<>()));
        zone = zone.next(step, change, new BitSet(), Map.of());
      } else {
        Map<String, ProfileRecord> change = new HashMap<>();
        change.put(id, random.nextInt(3) == 0 ? null : records.get(random.nextInt(2)));
        profiles = profiles.with(change);
      }

      if (random.nextBoolean()) {
        assertThat(profiles.holdersOf(sought, zone))
            .isEqualTo(ZoneProfiles.none().with(profiles.byServer()).holdersOf(sought, zone));
      }
    }
  }
}
