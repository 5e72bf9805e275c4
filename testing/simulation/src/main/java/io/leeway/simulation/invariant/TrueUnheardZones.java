package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.BitSet;

/**
 * An answer names as unheard no zone whose evidence had reached its coordinator. {@link Usable} and
 * {@link WhoCounts} excuse a widened answer for the zones that it names, and rely on this.
 */
final class TrueUnheardZones {
  /** An answer may have been made just before a partial came, at the same simulated time. */
  private static final long IN_THE_MAKING_US = 1;

  /** A process allows for a jump of its clock for 30 s, and then has to ask its peers the time. */
  private static final long AFTER_A_JUMP_US = 32_000_000;

  private final Truth truth;
  private final CoordinatorHost host;

  TrueUnheardZones(Truth truth, CoordinatorHost host) {
    this.truth = truth;
    this.host = host;
  }

  /** Checks an answer as it is first given, by its coordinator's roster for the instant. */
  void check(Answer answer, Query query, Roster roster) {
    // No check excuses an unconfirmed answer for its zones.
    if (answer.unheardZones().isEmpty()
        || answer.reason() == Reason.CATALOG_UNCONFIRMED
        || mayHaveWaited(answer, query)
        || mayHaveDoubtedTheTime(answer.timestampUs())) {
      return;
    }
    BitSet heard =
        truth
            .heardZones()
            .of(host, answer.timestampUs(), roster.version(), truth.nowUs() - IN_THE_MAKING_US);
    for (Zone zone : roster.zones()) {
      if (heard.get(zone.number()) && answer.unheardZones().contains(zone.name())) {
        throw new Violation(this, "it blames " + zone.name() + ", which was heard: " + answer);
      }
    }
  }

  /** A firing waits for its page's row, and an evaluator's thread may be behind the wire. */
  private boolean mayHaveWaited(Answer answer, Query query) {
    return answer.result().alert() == AlertState.FIRING
        || !(query.expression().isOfGauges() || host.evaluators().isEmpty());
  }

  /** A coordinator takes no partial while it is unsure of the time, or disagrees with its peer. */
  private boolean mayHaveDoubtedTheTime(long instantUs) {
    return host.world().coordinators().stream()
        .mapToLong(coordinator -> coordinator.clock().disturbedAtUs())
        .anyMatch(jumpedUs -> jumpedUs > 0 && instantUs < jumpedUs + AFTER_A_JUMP_US);
  }
}
