package io.leeway.agent.series.graph;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.KnownSenders;
import io.leeway.agent.series.Labels;
import io.leeway.protocol.datagram.SenderCensus;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * When the pushed series of one leaf came and went. It tells a sender that has moved to this server
 * from one that has only replaced another here.
 */
final class SenderChanges {
  private static final int MOST = 1_000;

  /** A pushed series, and the job of its process, which is empty if its input cannot tell. */
  record Pushed(Labels labels, String process) {

    /** A process that has a job may push other series than the one that it follows. */
    boolean isIn(SenderCensus.Scope scope, Labels server) {
      return scope.group().entrySet().stream()
          .filter(label -> process.isEmpty() || !server.get(label.getKey()).isEmpty())
          .allMatch(label -> labels.get(label.getKey()).equals(label.getValue()));
    }

    String job() {
      return labels.get(Claim.JOB);
    }

    /** Each series counts as a sender, unless a job or a label such as {@code pod} says more. */
    Labels sender(SenderCensus.Scope scope) {
      Labels own =
          labels.keeping(name -> !name.equals("instance") && scope.passingLabels().contains(name));
      return own.size() == 0 && process.isEmpty() ? labels : own;
    }
  }

  private record Change(Pushed series, boolean isArrival, long atUs) {}

  private final Deque<Change> changes = new ArrayDeque<>(0);

  /** No change after this time has been dropped. */
  private long wholeFromUs = Long.MIN_VALUE;

  /** A series departs when it falls silent, which is some time before it goes. */
  void add(Pushed series, boolean isArrival, long atUs) {
    changes.add(new Change(series, isArrival, atUs));
    while (changes.size() > MOST || changes.getFirst().atUs() < atUs - KnownSenders.MEMORY_US) {
      wholeFromUs = Math.max(wholeFromUs, changes.removeFirst().atUs());
    }
  }

  boolean reachesBackTo(long atUs) {
    return wholeFromUs <= atUs;
  }

  /** Returns the series that there were at a time, given those that there are. */
  Set<Pushed> seriesAt(long atUs, Stream<Pushed> present) {
    Set<Pushed> series = new HashSet<>(present.toList());
    changes.stream()
        .filter(change -> change.atUs() > atUs)
        .sorted(Comparator.comparingLong(Change::atUs).reversed())
        .forEach(
            change -> {
              if (change.isArrival()) {
                series.remove(change.series());
              } else {
                series.add(change.series());
              }
            });
    return series;
  }

  void forEachArrivalAfter(long atUs, ObjLongConsumer<Pushed> reader) {
    changes.stream()
        .filter(change -> change.isArrival() && change.atUs() > atUs)
        .forEach(change -> reader.accept(change.series(), change.atUs()));
  }

  int size() {
    return changes.size();
  }
}
