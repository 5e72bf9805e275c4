package io.leeway.protocol.profile;

import static java.util.stream.Collectors.toMap;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metrics that a server has under one {@code job} of one input.
 *
 * @param labels those that all its series have: the input's own, and {@code job}, which is empty if
 *     they have none. Its series may have any value of a label that is not here
 * @param isUnread whether the input has never been read, so that the names are only those of its
 *     configuration
 * @param values those of its series' other labels, or null if it does not list them
 */
public record Job(
    SortedMap<String, String> labels,
    NameList names,
    boolean isUnread,
    @Nullable List<LabelValues> values) {
  public static final String LABEL = "job";

  /** A job whose series are pushed lists this name too, which no metric can have. */
  public static final String PUSHED = "\0pushed";

  /* These are the bits of one byte, which was once only the first of them. */
  private static final int UNREAD = 1;
  private static final int WITH_VALUES = 2;

  public Job {
    labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
  }

  public Job(SortedMap<String, String> labels, NameList names, boolean isUnread) {
    this(labels, names, isUnread, null);
  }

  /**
   * Returns the values that a label may have in a metric's series, or null if it may have any.
   * There are none if no series has the label, unless it is one of the server's own.
   */
  public @Nullable Set<String> valuesOf(String metric, String label) {
    String fixed = labels.get(label);
    if (fixed != null || values == null) {
      return fixed == null ? null : Set.of(fixed);
    }
    Set<String> found = new TreeSet<>();
    for (LabelValues some : values) {
      if ((some.label().equals(label) || some.label().equals(LabelValues.EVERY_LABEL))
          && some.metrics().includes(metric)) {
        if (some.values().isEmpty()) {
          return null;
        }
        found.addAll(some.values());
      }
    }
    return found;
  }

  boolean lacksValuesOf(Job other) {
    return values != null
        && other.values != null
        && other.values.stream()
            .anyMatch(old -> values.stream().anyMatch(now -> now.lacksValuesOf(old)));
  }

  /** Returns the labels that have a value here which an earlier version of the job rules out. */
  Stream<String> labelsGainedSince(Job earlier) {
    List<LabelValues> old = earlier.values;
    List<LabelValues> present = values;
    if (old == null || present == null) {
      return old == null ? Stream.empty() : Stream.of(LabelValues.EVERY_LABEL);
    }
    return Stream.concat(
            present.stream(), old.stream().map(some -> some.whereAbsentFrom(names, present)))
        .filter(some -> !some.isAllowedBy(old))
        .map(LabelValues::label);
  }

  /** Returns the job in which some labels may have any values. */
  Job unlisting(Set<String> unlisted) {
    if (values == null) {
      return this;
    }
    Stream<LabelValues> listed = values.stream().filter(some -> !unlisted.contains(some.label()));
    Stream<LabelValues> open =
        values.stream()
            .filter(some -> unlisted.contains(some.label()))
            .collect(toMap(LabelValues::label, LabelValues::metrics, NameList::union, TreeMap::new))
            .entrySet()
            .stream()
            .map(one -> LabelValues.of(one.getKey(), List.of(), one.getValue()));
    return new Job(labels, names, isUnread, Stream.concat(listed, open).toList());
  }

  Job withoutValues() {
    return new Job(labels, names, isUnread);
  }

  /** Returns a job with the names of both, which has been read if either has. */
  Job union(Job other) {
    return new Job(
        labels,
        names.union(other.names),
        isUnread && other.isUnread,
        values == null || other.values == null ? null : LabelValues.union(values, other.values));
  }

  boolean includesAll(Job other) {
    return (!isUnread || other.isUnread) && names.includesAll(other.names);
  }

  void write(WireWriter out) {
    out.labels(labels).shared(names, NameList::write);
    out.octet((isUnread ? UNREAD : 0) | (values == null ? 0 : WITH_VALUES));
    if (values != null) {
      out.list(values, (some, o) -> o.shared(some, LabelValues::write));
    }
  }

  static Job read(WireReader in) {
    SortedMap<String, String> labels = in.labels();
    NameList names = in.shared(NameList.class, NameList::read);
    int flags = in.octet();
    List<LabelValues> values =
        (flags & WITH_VALUES) == 0
            ? null
            : in.list(i -> i.shared(LabelValues.class, LabelValues::read));
    return new Job(labels, names, (flags & UNREAD) != 0, values);
  }
}
