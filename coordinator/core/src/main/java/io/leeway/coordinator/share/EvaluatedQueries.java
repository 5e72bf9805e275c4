package io.leeway.coordinator.share;

import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import java.util.BitSet;

/** The queries that one thread of a coordinator evaluates. */
public interface EvaluatedQueries {
  /** Returns whether the coordinator answers every query, so that no peer sends it feedback. */
  boolean areAll();

  boolean includes(LiveQuery query);

  /** Returns their numbers, which are not to be changed. */
  BitSet numbers();

  /** Returns whether any of them has the term with this key. */
  boolean needs(long term);

  /** Returns whether this thread sends the feedback on a term. */
  boolean isHomeOf(LiveTerm term);

  /** Returns whether it is the one of a term's homes that sends feedback even when all is well. */
  boolean tellsOf(LiveTerm term);
}
