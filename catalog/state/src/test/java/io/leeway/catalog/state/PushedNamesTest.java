package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each alert with a page asks which of its metrics may be pushed, so the catalog keeps count. */
class PushedNamesTest {
  private final Catalog catalog = new Catalog(new RosterScanner(() -> {}));

  @Test
  void theCountFollowsTheProfilesThatComeAndGo() {
    apply(new Command.Announce("c1", "c1:1", "c1:2"));
    apply(new Command.Enrol("z", List.of(new Member("a", new TreeMap<>()))));
    give(new Job(new TreeMap<>(), NameList.of(List.of("load")), false, List.of()));
    assertThat(catalog.profiles().mayPushName("load")).isFalse();

    give(new Job(new TreeMap<>(), NameList.of(List.of("load", Job.PUSHED)), false, List.of()));
    assertThat(catalog.profiles().mayPushName("load")).isTrue();

    give(new Job(new TreeMap<>(), NameList.of(List.of("queue")), false));
    assertThat(catalog.profiles().mayPushName("load")).isFalse();
    assertThat(catalog.profiles().mayPushName("queue")).isTrue();
  }

  private void give(Job job) {
    RecordProfiles.Builder change = new RecordProfiles.Builder(any -> false);
    change.add("z", "a", ProfileRecord.of(Profile.of(List.of(job))));
    apply(change.build(/* isRestore= */ false));
  }

  private void apply(Command command) {
    catalog.apply(new LogEntry.Request("", command), 1_800_000_000_000_000L);
  }
}
