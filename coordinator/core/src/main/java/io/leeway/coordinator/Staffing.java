package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides at each beat which lots have an {@link Evaluator}. None has until there are many queries
 * of series, so that other clusters pay nothing for them. From then on as many have one as there is
 * memory for, even if the queries become few again, since an alert's history stays with its thread.
 */
final class Staffing {
  private static final Logger LOG = LoggerFactory.getLogger(Staffing.class);

  /** What an evaluator has not taken in is held in memory, so it is not waited for for ever. */
  private static final int CALLS_UNTIL_DISMISSAL = 30;

  /** Queries may take half of the heap, and the evaluators' copies this much besides. */
  private static final double MOST_OF_HEAP = 0.25;

  /** One starts only with room to spare, so that it is not soon dismissed again. */
  private static final double OF_HEAP_AT_START = 0.2;

  /** The lots are weighed again once all the queries' memory has changed by one part in so many. */
  private static final int PARTS_OF_A_CHANGE = 100;

  /* Each evaluator's copy of the catalog takes about this much. */
  private static final long BYTES_PER_SOURCE = 600;
  private static final long BYTES_PER_QUERY = 3_000;

  private final Evaluators evaluators;
  private final Lots lots;
  private final TermRegistry registry;
  private final QueryBudget budget;
  private final int fewQueries;
  private final long heapBytes;
  private final BitSet stuck = new BitSet();
  private boolean hasBegun;

  /** By lot, what its queries' results took when all the queries took {@link #weighedBytes}. */
  private long[] bytesOfTerms = {};

  private long weighedBytes;

  Staffing(
      Evaluators evaluators,
      Lots lots,
      TermRegistry registry,
      QueryBudget budget,
      int fewQueries,
      long heapBytes) {
    this.evaluators = evaluators;
    this.lots = lots;
    this.registry = registry;
    this.budget = budget;
    this.fewQueries = fewQueries;
    this.heapBytes = heapBytes;
  }

  /** Starts and dismisses evaluators, and calls the roll of those that are left. */
  void onBeat(Catalog catalog, IntConsumer start) {
    hasBegun = hasBegun || (registry.queries().size() > fewQueries && lots.size() > fewQueries);
    if (!hasBegun) {
      return;
    }
    List.copyOf(evaluators.running()).forEach(this::dismissIfStuck);

    long ofCatalog =
        BYTES_PER_SOURCE * catalog.rosters().latest().sources()
            + BYTES_PER_QUERY * registry.queries().size();
    long inAll = budget.use().usedBytes();
    if (bytesOfTerms.length == 0
        || Math.abs(inAll - weighedBytes) > weighedBytes / PARTS_OF_A_CHANGE) {
      weighedBytes = inAll;
      bytesOfTerms = IntStream.range(0, lots.count()).mapToLong(this::weigh).toArray();
    }
    long bytes = 0;
    for (int lot = stuck.nextClearBit(0); lot < lots.count(); lot = stuck.nextClearBit(lot + 1)) {
      bytes += ofCatalog + bytesOfTerms[lot];
      EvaluatorHandle evaluator = evaluators.of(lot);
      if (evaluator == null && lots.isNeeded(lot) && bytes <= OF_HEAP_AT_START * heapBytes) {
        LOG.info("Starting evaluator {} of {}", lot + 1, lots.count());
        start.accept(lot);
      } else if (evaluator != null && bytes > MOST_OF_HEAP * heapBytes) {
        LOG.warn("Stopping evaluator {} of {}, which needs a larger heap", lot + 1, lots.count());
        evaluators.dismiss(evaluator);
      }
    }
    evaluators.running().forEach(EvaluatorHandle::callRoll);
  }

  private long weigh(int lot) {
    return lots.numbersOf(lot).stream()
        .mapToObj(registry::withNumber)
        .filter(Objects::nonNull)
        .map(LiveQuery::standing)
        .mapToLong(query -> budget.bytesOfResults(query.id()))
        .sum();
  }

  private void dismissIfStuck(EvaluatorHandle evaluator) {
    if (evaluator.unansweredCalls() == CALLS_UNTIL_DISMISSAL) {
      LOG.error(
          "Evaluator {} has been stuck for {} beats. Its queries are answered without it until"
              + " this coordinator is restarted. Please report this bug.",
          evaluator.lot() + 1,
          CALLS_UNTIL_DISMISSAL);
      stuck.set(evaluator.lot());
      evaluators.dismiss(evaluator);
    }
  }
}
