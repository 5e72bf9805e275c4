package io.leeway.protocol.profile;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The metrics that a server has under one {@code job} of one input.
 *
 * @param labels those that all its series have: the input's own, and {@code job}, which is empty if
 *     they have none. Its series may have any value of a label that is not here
 * @param isUnread whether the input has never been read, so that the names are only those of its
 *     configuration
 */
public record Job(SortedMap<String, String> labels, NameList names, boolean isUnread) {
  public static final String LABEL = "job";

  public Job {
    labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
  }

  /** Returns a job with the names of both, which has been read if either has. */
  Job union(Job other) {
    return new Job(labels, names.union(other.names), isUnread && other.isUnread);
  }

  boolean includesAll(Job other) {
    return (!isUnread || other.isUnread) && names.includesAll(other.names);
  }

  void write(WireWriter out) {
    out.labels(labels).shared(names, NameList::write).flag(isUnread);
  }

  static Job read(WireReader in) {
    return new Job(in.labels(), in.shared(NameList.class, NameList::read), in.flag());
  }
}
