package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.LocalEvidence.Request;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Summarises many terms of gauges on several cores. Each job takes all the terms over zones of its
 * own, because a zone's evidence keeps caches. The jobs' summaries are merged like those of
 * different coordinators.
 */
final class DividedSummaries {
  /** Some milliseconds' work, after which heartbeats can be sent. */
  private static final int TERMS_AT_ONCE = 2_000;

  private final Workers workers;
  private final Roster roster;
  private final BiFunction<Request, BitSet, TermSummary> summariseOver;
  private final Map<Request, TermSummary> summaries = new IdentityHashMap<>();

  /**
   * Starts with no summaries.
   *
   * @param summariseOver may change only what belongs to the zones that it is given
   */
  DividedSummaries(
      Workers workers, Roster roster, BiFunction<Request, BitSet, TermSummary> summariseOver) {
    this.workers = workers;
    this.roster = roster;
    this.summariseOver = summariseOver;
  }

  /** Does nothing if the work is too little to divide. */
  void summarise(List<Request> requests, BitSet zones, Progress progress) {
    int jobs = workers.jobsFor(estimateMembers(requests, zones));
    if (jobs == 1 || zones.isEmpty()) {
      return;
    }
    List<BitSet> shares = divide(zones, jobs);
    List<Request> ofGauges =
        requests.stream().filter(request -> request.term().term().isOfGauge()).toList();
    for (int from = 0; from < ofGauges.size(); from += TERMS_AT_ONCE) {
      summariseSome(
          ofGauges.subList(from, Math.min(ofGauges.size(), from + TERMS_AT_ONCE)), shares);
      progress.onStep();
    }
  }

  /** Null if it is left to the caller, who will then meet any exception that a job has met. */
  @Nullable TermSummary of(Request request) {
    return summaries.get(request);
  }

  /** Counting a source once for each of its terms. */
  private long estimateMembers(List<Request> requests, BitSet zones) {
    long inFleet =
        requests.stream()
            .mapToLong(request -> request.term().resolveMembers(roster).members())
            .sum();
    return inFleet * zones.cardinality() / Math.max(1, roster.zones().size());
  }

  private void summariseSome(List<Request> requests, List<BitSet> shares) {
    // A term caches its members, which the jobs must only read.
    requests.forEach(request -> request.term().resolveMembers(roster));
    List<Job> jobs = shares.stream().map(zones -> new Job(requests, zones)).toList();
    workers.runAll(List.copyOf(jobs));
    if (jobs.stream().allMatch(job -> job.parts.size() == requests.size())) {
      for (int index = 0; index < requests.size(); index++) {
        Request request = requests.get(index);
        TermSummary merged = TermSummary.NOTHING;
        for (Job job : jobs) {
          merged = merged.with(job.parts.get(index), request.term().reduction());
        }
        summaries.put(request, merged);
      }
    }
  }

  /** Into runs of about equal length, so that each job scans one stretch of a term's zones. */
  private static List<BitSet> divide(BitSet zones, int jobs) {
    int[] numbers = zones.stream().toArray();
    List<BitSet> shares = new ArrayList<>();
    for (int index = 0; index < numbers.length; index++) {
      if (shares.size() <= index * jobs / numbers.length) {
        shares.add(new BitSet());
      }
      shares.get(shares.size() - 1).set(numbers[index]);
    }
    return shares;
  }

  private final class Job implements Runnable {
    final List<TermSummary> parts = new ArrayList<>();
    private final List<Request> requests;
    private final BitSet zones;

    Job(List<Request> requests, BitSet zones) {
      this.requests = requests;
      this.zones = zones;
    }

    @Override
    public void run() {
      try {
        requests.forEach(request -> parts.add(summariseOver.apply(request, zones)));
      } catch (RuntimeException e) {
        parts.clear();
      }
    }
  }
}
