package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Servers;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.time.AnswerTimes;
import java.util.List;
import java.util.stream.Stream;

/** Finds the servers of one term that a tolerance must not pass over when it clears an alert. */
final class Unjudged {

  /** Finds the servers that stay in a changing set for between one span and two. */
  private static final class Stayers {
    /** These have been in it at every instant since {@link #sinceUs}. */
    private Servers recent = Servers.NONE;

    /** These had then already been in it for a span. */
    private Servers lasting = Servers.NONE;

    private long sinceUs;

    void follow(Servers now, long instantUs, long spanUs) {
      recent = recent.within(now);
      lasting = lasting.within(now);
      if (recent.isEmpty() || instantUs >= sinceUs + spanUs) {
        lasting = recent;
        recent = now;
        sinceUs = instantUs;
      }
    }
  }

  /** A sum is clear over servers that keep failing only if they are at most one in so many. */
  private static final int MEMBERS_PER_FAILING = 4;

  private final int index;
  private final Stayers failing = new Stayers();

  /** Those that have had no value since a failure, although a window has passed. */
  private final Stayers unfilled = new Stayers();

  /**
   * Of the servers that are still without a value, those that have failed, then begun to fill their
   * windows, then failed again, and so on until a third failure.
   */
  private final Servers[] bySpell = {
    Servers.NONE, Servers.NONE, Servers.NONE, Servers.NONE, Servers.NONE
  };

  Unjudged(int index) {
    this.index = index;
  }

  /** Returns whether a rule about reboots lacks the very samples that would show one. */
  static boolean mayHideReboot(Query query, List<TermResult> terms) {
    boolean isAnyWarmingUp = false;
    for (int index = 0; query.alert() != null && index < terms.size(); index++) {
      isAnyWarmingUp |= terms.get(index).missingMembers().isAnyFor(Reason.WARMING_UP);
    }
    return isAnyWarmingUp && Liveness.looksForReboots(query.expression().syntax());
  }

  /**
   * Returns whether some terms have no part in the group without labels, because other sides of an
   * {@code or} give that.
   */
  static boolean spareTheUnlabelled(Formula formula, List<Integer> terms) {
    List<Formula> unlabelled = sidesOf(formula).filter(side -> side.labels().isEmpty()).toList();
    return !unlabelled.isEmpty()
        && unlabelled.stream().noneMatch(side -> terms.stream().anyMatch(side::reads));
  }

  private static Stream<Formula> sidesOf(Formula formula) {
    return formula instanceof SetOperation or && or.operator() == Operator.OR
        ? or.operands().stream().flatMap(Unjudged::sidesOf)
        : Stream.of(formula);
  }

  /**
   * Returns whether enough servers to fire the alert have exporters that keep failing before their
   * windows can fill. An alert on each series also counts one that has long been down.
   */
  boolean observe(Query query, TermResult result) {
    Term term = query.expression().terms().get(index);
    Reduction reduction = term.reduction();
    boolean isOfEach =
        reduction instanceof TopK
            || (Labels.areOpen(term.keys())
                && Labels.areOpen(query.expression().formula().labels()));
    boolean hasAnyToFollow =
        isOfEach || !bySpell[0].isEmpty() || result.missingMembers().isAnyLiving();
    if (result.isSettled() && hasAnyToFollow) {
      Servers now = result.missingMembers().servers(Reason.VALUE_UNKNOWN);
      followSpells(now, result);
      if (isOfEach && Liveness.looksForTheDead(query)) {
        // An expected server that never starts has no lease to run out.
        now = now.with(result.missingMembers().servers(Reason.NOT_ENROLLED));
      }
      failing.follow(now, result.instantUs(), AnswerTimes.LASTING_FAILURE_US);
      unfilled.follow(bySpell[0], result.instantUs(), query.expression().reachUs());
    }
    int flapping = bySpell[bySpell.length - 1].within(unfilled.lasting).count();
    int passedOver =
        isOfEach || reduction instanceof Extreme ? 0 : result.members() / MEMBERS_PER_FAILING;
    return (isOfEach && !failing.lasting.isEmpty())
        || flapping > passedOver
        || mayHideDeath(query, result);
  }

  /** A relay excuses a server that may only be late, which does not show that it lives. */
  private static boolean mayHideDeath(Query query, TermResult result) {
    return result.missing() > 0
        && requireNonNull(query.alert()).forUs() == 0
        && Liveness.looksForTheDead(query)
        && result.missingMembers().parts().stream().anyMatch(MissingMembers.Part::wereHeard);
  }

  private void followSpells(Servers failed, TermResult result) {
    if (failed.isEmpty() && bySpell[0].isEmpty()) {
      return;
    }
    Servers filling = result.missingMembers().servers(Reason.WARMING_UP);
    Servers missing = result.missingMembers().servers();
    Servers before = missing;
    for (int spell = 0; spell < bySpell.length; spell++) {
      bySpell[spell] =
          bySpell[spell].within(missing).with(before.within(spell % 2 == 0 ? failed : filling));
      before = bySpell[spell];
    }
  }
}
