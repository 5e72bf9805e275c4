package io.leeway.protocol.profile;

import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable list of a server's jobs, each with the names of its metrics and the values of those
 * labels that have few. A profile says which series a server may have. It is never evidence of a
 * value, or of membership.
 */
public final class Profile {
  /** This is room for about 8,000 names. */
  public static final int MAX_BYTES = 32_000;

  public static final int MAX_JOBS = 500;

  /** An unlisted profile takes no share of any table's room, so it must be small. */
  private static final int MAX_UNLISTED_BYTES = 2_000;

  /** The profile of a server whose agent is too old to list its names, or has too many. */
  public static final Profile UNLISTED = new Profile(false, List.of());

  public static final Profile EMPTY = new Profile(true, List.of());

  private final boolean isListed;
  private final List<Job> jobs;
  private final List<Job> unreadJobs;
  private final long key;
  private final int bytes;
  private volatile @Nullable Profile withoutValues;

  private Profile(boolean isListed, List<Job> jobs) {
    this.isListed = isListed;
    this.jobs = isListed ? jobs : List.of();
    this.unreadJobs = jobs.stream().filter(Job::isUnread).toList();
    byte[] encoded = toBytes();
    this.key = ByteBuffer.wrap(Sha256.of(encoded)).getLong();
    this.bytes = encoded.length;
  }

  /**
   * Joins the jobs that have the same labels. Beyond the limits it leaves out the values of labels,
   * or else returns an {@linkplain #unlisted unlisted} one.
   */
  public static Profile of(Collection<Job> jobs) {
    Map<SortedMap<String, String>, Job> byLabels = new HashMap<>();
    jobs.forEach(job -> byLabels.merge(job.labels(), job, Job::union));
    if (byLabels.size() > MAX_JOBS) {
      return unlisted(byLabels.values());
    }
    Profile profile =
        new Profile(
            true,
            byLabels.values().stream()
                .sorted(Comparator.comparing(job -> job.labels().toString()))
                .toList());
    Profile fitted = profile.bytes > MAX_BYTES ? profile.withoutValues() : profile;
    return fitted.bytes > MAX_BYTES ? unlisted(profile.jobs) : fitted;
  }

  /**
   * Returns a profile that lists no names, and still says which of some jobs are unread. If those
   * are too many, one job that may have any labels stands for them.
   */
  public static Profile unlisted(Collection<Job> jobs) {
    List<Job> unread =
        jobs.stream()
            .filter(Job::isUnread)
            .map(Job::withoutValues)
            .sorted(Comparator.comparing(job -> job.labels().toString()))
            .toList();
    if (unread.isEmpty()) {
      return UNLISTED;
    }
    Profile whole = new Profile(false, unread);
    Job any = new Job(Collections.emptySortedMap(), NameList.of(List.of()), /* isUnread= */ true);
    return whole.bytes > MAX_UNLISTED_BYTES || unread.size() > MAX_JOBS
        ? new Profile(false, List.of(any))
        : whole;
  }

  /** Returns the profile of names alone, which many more servers share. */
  public Profile withoutValues() {
    Profile known = withoutValues;
    if (known == null) {
      boolean hasNone = jobs.stream().allMatch(job -> job.values() == null);
      known = hasNone ? this : new Profile(true, jobs.stream().map(Job::withoutValues).toList());
      withoutValues = known;
    }
    return known;
  }

  public boolean isListed() {
    return isListed;
  }

  public List<Job> jobs() {
    return jobs;
  }

  /** Returns a digest of its contents, by which it is named to whoever already has it. */
  public long key() {
    return key;
  }

  public int bytes() {
    return bytes;
  }

  /** Returns whether any of its jobs lists a name. */
  public boolean hasName(String name) {
    return jobs.stream().anyMatch(job -> job.names().includes(name));
  }

  /** Returns whether {@link #union} with another would add no name to this one. */
  public boolean includesAll(Profile other) {
    return !isListed
        || key == other.key
        || (other.isListed && other.jobs.stream().allMatch(this::includesAll));
  }

  /** Returns the labels that have a value here which an earlier profile rules out. */
  public Set<String> labelsGainedSince(Profile earlier) {
    if (equals(earlier)) {
      return Set.of();
    }
    Set<String> gained = new HashSet<>();
    for (Job job : jobs) {
      earlier.jobs.stream()
          .filter(old -> hasSameLabels(job, old))
          .flatMap(job::labelsGainedSince)
          .forEach(gained::add);
    }
    return gained;
  }

  /** Returns the profile in which some labels may have any values. */
  public Profile unlisting(Set<String> labels) {
    return labels.isEmpty() || !isListed
        ? this
        : of(jobs.stream().map(job -> job.unlisting(labels)).toList());
  }

  /** Returns whether the other lists a value that is no longer listed here, of a label in both. */
  public boolean lacksValuesOf(Profile other) {
    return other.jobs.stream()
        .anyMatch(
            old ->
                jobs.stream().anyMatch(job -> hasSameLabels(job, old) && job.lacksValuesOf(old)));
  }

  /** Returns the profile with a server's gauges too, which outlasts its record on the roster. */
  public Profile withGauges(Collection<String> gauges) {
    Job job = new Job(Collections.emptySortedMap(), NameList.of(gauges), /* isUnread= */ false);
    return gauges.isEmpty() ? this : union(of(List.of(job)));
  }

  /**
   * Returns whether it has a name that another server has lost between two of its profiles, or of
   * which that has lost a label's value.
   */
  public boolean hasNameLostBetween(Profile before, Profile after) {
    for (Job old : before.jobs) {
      if (jobs.stream().anyMatch(job -> job.names().sharesAnyWith(old.names()))
          && after.jobs.stream()
              .anyMatch(job -> hasSameLabels(job, old) && job.lacksValuesOf(old))) {
        return true;
      }
      NameList lost =
          after.jobs.stream()
              .filter(job -> hasSameLabels(job, old))
              .map(Job::names)
              .reduce(old.names(), NameList::without);
      if (jobs.stream().anyMatch(job -> job.names().sharesAnyWith(lost))) {
        return true;
      }
    }
    return false;
  }

  public Profile union(Profile other) {
    if (includesAll(other)) {
      return this;
    }
    return other.isListed
        ? of(Stream.concat(jobs.stream(), other.jobs.stream()).toList())
        : UNLISTED;
  }

  /** Returns the jobs whose inputs have never been read. */
  public List<Job> unreadJobs() {
    return unreadJobs;
  }

  public Profile withoutUnreadJobs() {
    if (!isListed) {
      return UNLISTED;
    }
    return unreadJobs.isEmpty() ? this : of(jobs.stream().filter(job -> !job.isUnread()).toList());
  }

  /** Returns whether one of another profile's jobs is unread in this one. */
  public boolean hasUnreadJobOf(Profile other) {
    return unreadJobs.stream()
        .anyMatch(job -> other.jobs.stream().anyMatch(old -> hasSameLabels(job, old)));
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    write(out);
    return out.toBytes();
  }

  /** Writes each list of names only once in a message. */
  public void write(WireWriter out) {
    out.flag(isListed).list(isListed ? jobs : unreadJobs, Job::write);
  }

  public static Profile read(WireReader in) {
    boolean isListed = in.flag();
    List<Job> jobs = in.list(MAX_JOBS, Job::read);
    return isListed ? of(jobs) : unlisted(jobs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Profile that && key == that.key;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(key);
  }

  @Override
  public String toString() {
    return isListed ? jobs.toString() : "unlisted";
  }

  private boolean includesAll(Job other) {
    return jobs.stream().anyMatch(job -> hasSameLabels(job, other) && job.includesAll(other));
  }

  private static boolean hasSameLabels(Job one, Job other) {
    return one.labels().equals(other.labels());
  }
}
