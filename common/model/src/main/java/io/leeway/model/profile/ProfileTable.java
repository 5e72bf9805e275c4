package io.leeway.model.profile;

import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one copy of each profile for as long as some server has it, and counts their memory. */
public final class ProfileTable {
  /** About what a job takes in memory besides its names. */
  private static final int JOB_BYTES = 300;

  private static final class Entry {
    final Profile profile;
    int servers;

    Entry(Profile profile) {
      this.profile = profile;
    }
  }

  private final Map<Long, Entry> byKey = new HashMap<>();
  private final Map<NameList, Integer> jobsByList = new HashMap<>();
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
        record.rest());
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

  /** Returns about how much {@link #bytes} would grow if a profile were added. */
  public long bytesToAdd(Profile profile) {
    return byKey.containsKey(profile.key())
        ? 0
        : profile.jobs().stream()
            .mapToLong(job -> bytesOf(job, !jobsByList.containsKey(job.names())))
            .sum();
  }

  private static long bytesOf(Job job, boolean withNames) {
    return JOB_BYTES + job.labels().toString().length() + (withNames ? job.names().bytes() : 0);
  }
}
