package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.time.AnswerTimes;
import java.util.List;

/** Finds the living servers that a tolerance must not pass over when it clears an alert. */
final class Unjudged {

  /** These have had no value at any instant since {@link #sinceUs}. */
  private Servers failing = Servers.NONE;

  /** These had then already had none for long. */
  private Servers lasting = Servers.NONE;

  private long sinceUs;

  /**
   * Of the servers that are still without a value, those that have failed, then begun to fill their
   * windows, then failed again, and so on until a third failure.
   */
  private final Servers[] bySpell = {
    Servers.NONE, Servers.NONE, Servers.NONE, Servers.NONE, Servers.NONE
  };

  /** Returns whether a rule about reboots lacks the very samples that would show one. */
  static boolean mayHideReboot(Query query, List<TermResult> terms) {
    return query.alert() != null
        && terms.stream()
            .anyMatch(
                term ->
                    term.missing() > 0
                        && !Servers.of(term.missingMembers(), Reason.WARMING_UP::equals).isEmpty())
        && Liveness.looksForReboots(query.expression().syntax());
  }

  /** Returns whether it is an alert on each series, and some server's have long been unknown. */
  boolean observe(Query query, TermResult listing) {
    if (query.alert() == null
        || query.tolerance().isNone()
        || !(query.expression().terms().get(0).reduction() instanceof TopK)) {
      return false;
    }
    if (listing.isSettled()) {
      Servers now = Servers.of(listing.missingMembers(), Reason.VALUE_UNKNOWN::equals);
      followSpells(now, listing);
      failing = failing.within(now);
      lasting = lasting.within(now);
      if (failing.isEmpty() || listing.instantUs() >= sinceUs + AnswerTimes.LASTING_FAILURE_US) {
        lasting = failing;
        failing = now;
        sinceUs = listing.instantUs();
      }
    }
    return !lasting.isEmpty() || !bySpell[bySpell.length - 1].isEmpty();
  }

  private void followSpells(Servers failed, TermResult listing) {
    if (failed.isEmpty() && bySpell[0].isEmpty()) {
      return;
    }
    Servers filling = Servers.of(listing.missingMembers(), Reason.WARMING_UP::equals);
    Servers missing = Servers.of(listing.missingMembers(), any -> true);
    Servers before = missing;
    for (int spell = 0; spell < bySpell.length; spell++) {
      bySpell[spell] =
          bySpell[spell].within(missing).with(before.within(spell % 2 == 0 ? failed : filling));
      before = bySpell[spell];
    }
  }
}
