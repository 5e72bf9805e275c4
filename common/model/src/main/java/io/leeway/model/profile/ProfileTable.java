package io.leeway.model.profile;

import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one copy of each profile for as long as some server has it, and counts their memory. */
public final class ProfileTable {
  /** About what a job takes in memory besides its names. */
  private static final int JOB_BYTES = 300;

  /** About what each label with its values takes besides its text, and each reference to one. */
  private static final int LABEL_BYTES = 200;

  private static final int REFERENCE_BYTES = 8;

  private static final class Entry {
    final Profile profile;
    int servers;

    Entry(Profile profile) {
      this.profile = profile;
    }
  }

  private final Map<Long, Entry> byKey = new HashMap<>();
  private final Map<NameList, Integer> jobsByList = new HashMap<>();
  private final Map<LabelValues, Integer> jobsByValues = new HashMap<>();
  private final ObjIntConsumer<Profile> listener;
  private long bytes;

  public ProfileTable() {
    this((profile, sign) -> {});
  }

  /** The listener is given 1 for each profile that comes, and -1 for each that goes. */
  public ProfileTable(ObjIntConsumer<Profile> listener) {
    this.listener = listener;
  }

  public @Nullable Profile find(long key) {
    Entry entry = byKey.get(key);
    return entry == null ? null : entry.profile;
  }

  /** Returns each profile once, in no particular order. */
  public Stream<Profile> stream() {
    return byKey.values().stream().map(entry -> entry.profile);
  }

  /** Counts one more server with a profile, and returns the copy that is kept. */
  public Profile add(Profile profile) {
    Entry entry = byKey.computeIfAbsent(profile.key(), first -> new Entry(profile));
    if (entry.servers++ == 0) {
      listener.accept(profile, 1);
      for (Job job : profile.jobs()) {
        boolean isNewList = jobsByList.merge(job.names(), 1, Integer::sum) == 1;
        bytes += bytesOf(job, isNewList);
        for (LabelValues some : valuesOf(job)) {
          bytes += bytesOf(some, jobsByValues.merge(some, 1, Integer::sum) == 1);
        }
      }
    }
    return entry.profile;
  }

  /** Counts one server fewer with a profile. It does nothing for null. */
  public void remove(@Nullable Profile profile) {
    Entry entry = profile == null ? null : byKey.get(profile.key());
    if (entry != null && --entry.servers == 0) {
      byKey.remove(entry.profile.key());
      listener.accept(entry.profile, -1);
      for (Job job : entry.profile.jobs()) {
        jobsByList.merge(job.names(), -1, Integer::sum);
        bytes -= bytesOf(job, jobsByList.remove(job.names(), 0));
        for (LabelValues some : valuesOf(job)) {
          jobsByValues.merge(some, -1, Integer::sum);
          bytes -= bytesOf(some, jobsByValues.remove(some, 0));
        }
      }
    }
  }

  /** Counts each of a record's profiles, and returns the record with the copies that are kept. */
  public ProfileRecord add(ProfileRecord record) {
    return new ProfileRecord(
        add(record.listed()),
        record.former().stream()
            .map(old -> new ProfileRecord.Former(add(old.profile()), old.untilUs()))
            .toList(),
        record.rest(),
        record.labelsIfRetired());
  }

  /** Undoes the adding of a record. It does nothing for null. */
  public void remove(@Nullable ProfileRecord record) {
    if (record != null) {
      record.profiles().forEach(this::remove);
    }
  }

  public long bytes() {
    return bytes;
  }

  /**
   * Returns as much of a profile as the table has room for. The values of labels are kept only
   * while under half of the room is taken, so that they cannot crowd out any server's names.
   */
  public Profile fitted(Profile profile, long room) {
    if (fits(profile, room / 2)) {
      return profile;
    }
    return fits(profile.withoutValues(), room) ? profile.withoutValues() : Profile.UNLISTED;
  }

  private boolean fits(Profile profile, long room) {
    if (byKey.containsKey(profile.key())) {
      return true;
    }
    long total = bytes;
    for (Job job : profile.jobs()) {
      total += bytesOf(job, !jobsByList.containsKey(job.names()));
      for (LabelValues some : valuesOf(job)) {
        total += bytesOf(some, !jobsByValues.containsKey(some));
      }
    }
    return total <= Math.max(bytes, room);
  }

  private static List<LabelValues> valuesOf(Job job) {
    return Objects.requireNonNullElse(job.values(), List.of());
  }

  private static long bytesOf(LabelValues some, boolean isNew) {
    return REFERENCE_BYTES + (isNew ? LABEL_BYTES + some.bytes() : 0);
  }

  private static long bytesOf(Job job, boolean withNames) {
    return JOB_BYTES + job.labels().toString().length() + (withNames ? job.names().bytes() : 0);
  }
}
