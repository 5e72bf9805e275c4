package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import io.leeway.relay.evidence.InstantSamples;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps a plan's pools within their slack by choosing few sources to pass on.
 *
 * <p>The fewest is a set cover, so this is greedy. Small pools go first, since they leave the least
 * choice and what they pass on often mends the large ones. Within a pool, the source that does most
 * for all the strained pools that it is in goes first.
 */
final class UpdateSelector {

  private final List<Account> smallestFirst = new ArrayList<>();
  private final List<List<Account>> bySource = new ArrayList<>();

  UpdateSelector(PoolPlan plan, int sources) {

    for (int source = 0; source < sources; source++) {
      bySource.add(new ArrayList<>());
    }
    for (Pool pool : plan.pools()) {
      Account account = new Account(pool);
      smallestFirst.add(account);
      for (int i = 0; i < account.sources.size(); i++) {
        bySource.get(account.sources.get(i)).add(account);
      }
    }
    smallestFirst.sort(Comparator.comparingInt(account -> account.sources.size()));
  }

  /**
   * Adds to the chosen sources until every pool of expected sources is within its slack.
   *
   * @param centres by metric and source
   */
  void addUpdates(InstantSamples samples, long[][] centres, BitSet chosen) {
    Drift drift = new Drift(samples, centres, chosen);
    for (Account account : smallestFirst) {
      account.open(drift, account.sources.allIn(samples.expected()));
    }
    // Passing a source on can strain a pool in which its move was cancelling another's.
    for (boolean strained = true; strained; ) {
      strained = false;
      for (Account account : smallestFirst) {
        if (account.excess() != 0) {
          relieve(account, drift);
          strained = true;
        }
      }
    }
  }

  private void relieve(Account account, Drift drift) {
    int direction = Long.signum(account.excess());
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < account.sources.size(); i++) {
      int source = account.sources.get(i);
      if (drift.standsIn(source, account.metric)) {
        long towards = direction * drift.of(source, account.metric, direction);
        candidates.add(new Candidate(source, towards > 0 ? usefulness(source, drift) : 0, towards));
      }
    }
    candidates.sort(Candidate.BEST_FIRST);
    for (Candidate candidate : candidates) {
      if (Long.signum(account.excess()) != direction) {
        return;
      }
      bySource.get(candidate.source()).forEach(other -> other.settle(candidate.source(), drift));
      drift.chosen().set(candidate.source());
    }
  }

  /** How many strained pools passing a source on would mend, counting parts. */
  private double usefulness(int source, Drift drift) {
    double mended = 0;
    for (Account account : bySource.get(source)) {
      long excess = account.excess();
      if (excess != 0 && drift.standsIn(source, account.metric)) {
        double share = drift.of(source, account.metric, Long.signum(excess)) / (double) excess;
        mended += Math.max(0, Math.min(1, share));
      }
    }
    return mended;
  }

  private record Candidate(int source, double usefulness, long drift) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparingDouble(Candidate::usefulness)
            .thenComparingLong(Candidate::drift)
            .reversed();
  }

  /** How far each source's reading is from the centre that the coordinator has for it. */
  private record Drift(InstantSamples samples, long[][] centres, BitSet chosen) {
    /** Whether the coordinator will use the source's centre, for want of its reading. */
    boolean standsIn(int source, int metric) {
      return samples.sample(source, metric) != null
          && !chosen.get(source)
          && !samples.isUpdated(source);
    }

    long centre(int source, int metric) {
      return centres[metric][source];
    }

    /** The most that it may be in a direction, 1 for up or -1 for down. */
    long of(int source, int metric, int direction) {
      Interval reading = requireNonNull(samples.sample(source, metric)).reading();
      return (direction > 0 ? reading.hi() : reading.lo()) - centre(source, metric);
    }
  }

  /** One pool's running totals while a digest is being made. */
  private static final class Account {

    final Pool pool;
    final int metric;
    final Positions sources;
    boolean due;
    long total;
    long driftLo;
    long driftHi;

    Account(Pool pool) {

      this.pool = pool;
      this.metric = pool.group().metric();
      this.sources = pool.group().sources();
    }

    void open(Drift drift, boolean isDue) {
      due = isDue;
      total = 0;
      driftLo = 0;
      driftHi = 0;
      for (int i = 0; due && i < sources.size(); i++) {
        int source = sources.get(i);
        Sample sample = drift.samples().sample(source, metric);
        if (drift.standsIn(source, metric)) {
          total += drift.centre(source, metric);
          driftLo += drift.of(source, metric, -1);
          driftHi += drift.of(source, metric, 1);
        } else if (sample != null) {
          total += sample.reading().lo();
        }
      }
    }

    /** The source is about to be passed on, so its reading replaces its centre. */
    void settle(int source, Drift drift) {
      if (due && drift.standsIn(source, metric)) {
        total += drift.of(source, metric, -1);
        driftLo -= drift.of(source, metric, -1);
        driftHi -= drift.of(source, metric, 1);
      }
    }

    /** How far beyond its slack the pool may be: positive above, negative below, or zero. */
    long excess() {
      long slack = pool.slackAt(total);
      return driftHi > slack ? driftHi - slack : Math.min(0, driftLo + slack);
    }
  }
}
