package io.leeway.simulation.truth;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.simulation.world.Timeline;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When clients were told that their writes were done. It goes by the replies alone. */
final class Replies {
  private final Timeline timeline;

  /** By query, and then by the revision that a reply named, when that reply was first given. */
  private final Map<String, NavigableMap<Long, Long>> ofQueries = new HashMap<>();

  private final NavigableMap<Long, Long> ofSettings = new TreeMap<>();

  /** By revision, the last instant that may be answered without that change of the roster. */
  private final Map<Long, Long> ofRosters = new HashMap<>();

  Replies(Timeline timeline) {
    this.timeline = timeline;
  }

  void onDone(Command command, Outcome outcome) {
    long nowUs = timeline.nowUs();
    if (command instanceof Command.PutQuery put) {
      ofQuery(put.id()).putIfAbsent(outcome.revision(), nowUs);
    } else if (command instanceof Command.DeleteQuery delete) {
      ofQuery(delete.id()).putIfAbsent(outcome.revision(), nowUs);
    } else if (command instanceof Command.Configure) {
      ofSettings.putIfAbsent(outcome.revision(), nowUs);
    } else if (outcome.effectiveUs() != 0) {
      ofRosters.merge(outcome.revision(), Math.min(nowUs, outcome.effectiveUs() - 1), Math::min);
    }
  }

  /** Returns when a later write of a query than this one was first acknowledged. */
  long queryReplacedUs(String id, long revision) {
    return firstAfter(ofQuery(id), revision);
  }

  /** Returns when settings of this revision or a later one were first acknowledged. */
  long settingsDoneUs(long revision) {
    return firstAfter(ofSettings, revision - 1);
  }

  /** Returns the last instant that a reply leaves to the roster from before a revision. */
  long rosterChangedUs(long revision) {
    return ofRosters.getOrDefault(revision, Long.MAX_VALUE);
  }

  private NavigableMap<Long, Long> ofQuery(String id) {
    return ofQueries.computeIfAbsent(id, first -> new TreeMap<>());
  }

  private static long firstAfter(NavigableMap<Long, Long> replies, long revision) {
    return replies.tailMap(revision, false).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }
}
