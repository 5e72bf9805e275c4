package io.leeway.model.profile;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestingHoldersTest {
  private static final Profile WITH_ERRORS =
      Profile.of(List.of(new Job(new TreeMap<>(), NameList.of(List.of("errors")), false)));

  /** Bug 5501. Garbage stands for work, since it does not depend on how busy the machine is. */
  @Test
  void aSearchTestsEachKindOfServerInMaintenanceOnce() {
    Supplier<RestingHolders> amongFew = searchAmong(300);
    Supplier<RestingHolders> amongMany = searchAmong(3_000);

    assertThat(amongFew.get().holders()).isNotEmpty();
    assertThat(amongMany.get()).isEqualTo(amongFew.get());
    assertThat(garbageOf(amongMany) - garbageOf(amongFew))
        .as("a position for each server, and no object")
        .isLessThan(3_000 * Long.BYTES);
  }

  /** Bug 6760. */
  @Test
  void aSearchAmongServersWithDisksOfTheirOwnEndsAtTheFirstHolder() {
    assertCostsTheSameAmongMany("errors{region='eu'}");
    assertCostsTheSameAmongMany("errors{disk!='sda'}");
    assertCostsTheSameAmongMany("other{region='eu'}");
  }

  @Test
  void onlyAServerThatListsTheValueIsAHolder() {
    assertThat(searchAmongUnlike(300, "errors{disk='d299'}").get().holders()).hasSize(1);
    assertThat(searchAmongUnlike(300, "errors{disk='d300'}").get().holders()).isEmpty();
  }

  @Test
  @ExpectedToFail("Bug 6761: a value that no server lists is sought in each unlike profile")
  void aSearchForAValueThatNoServerListsCostsTheSameAmongMany() {
    assertCostsTheSameAmongMany("errors{disk='none'}");
  }

  private static void assertCostsTheSameAmongMany(String selector) {
    Supplier<RestingHolders> amongFew = searchAmongUnlike(300, selector);
    Supplier<RestingHolders> amongMany = searchAmongUnlike(3_000, selector);

    assertThat(amongMany.get()).isEqualTo(amongFew.get());
    assertThat(garbageOf(amongMany) - garbageOf(amongFew))
        .as("%s: a few positions for each server, and no test of its profile", selector)
        .isLessThan(3_000 * 4 * Integer.BYTES);
  }

  private static Supplier<RestingHolders> searchAmongUnlike(int resting, String selector) {
    return searchAmong(resting, RestingHoldersTest::withOwnDisk, selector);
  }

  private static Profile withOwnDisk(int number) {
    NameList names = NameList.of(List.of("errors"));
    LabelValues disk = LabelValues.of("disk", List.of("d" + number), names);
    return Profile.of(List.of(new Job(new TreeMap<>(), names, false, List.of(disk))));
  }

  private static Supplier<RestingHolders> searchAmong(int resting) {
    return searchAmong(resting, any -> WITH_ERRORS, "errors{region='eu'}");
  }

  private static Supplier<RestingHolders> searchAmong(
      int resting, IntFunction<Profile> profileOf, String selector) {
    SortedMap<String, Member> members = new TreeMap<>();
    Map<String, Long> untilUs = new HashMap<>();
    Map<String, ProfileRecord> records = new HashMap<>();
    for (int number = 0; number < resting; number++) {
      String id = "s" + number;
      members.put(id, new Member(id, new TreeMap<>(Map.of("region", "eu"))));
      untilUs.put(id, Long.MAX_VALUE);
      records.put(id, ProfileRecord.of(profileOf.apply(number)));
    }
    Zone zone = Zone.empty(0, "z").next(1, members, new BitSet(), untilUs);
    Roster roster = Roster.EMPTY.withZones(1, List.of(zone));
    ZoneProfiles profiles = ZoneProfiles.none().with(records);
    Term term = Query.parse("max(rate(" + selector + "[10s])) > 1").expression().terms().get(0);
    SoughtSeries sought = SoughtSeries.of(term);
    return () -> RestingHolders.of(term, sought, roster, any -> profiles);
  }

  private static long garbageOf(Supplier<RestingHolders> search) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    var unused = search.get();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
