# Bug 1044: a missing collection of OTLP deltas was counted as zero

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

**How it showed.** Found by a test of the agent's inputs, with real processes. A sender counted 100 a second and pushed every 2 s. One whole request was 8 s late, or lost, and the rate over 10 s was bounded at 80.

**Cause.** Only a series that a collection left out was awaited. When the whole collection was missing, the next one had every series.

**Fix.** A collection of deltas that comes 1.7 of the sender's usual periods after the last starts the metric's windows again, unless all its deltas start where the last collection ended (`Cadence`).
If it has start times, the totals are also unknown for `max_silence`, as after a part that is late.

**Test.** `OtlpLostCollectionsTest`, of which seven cases failed before: with and without start times, late and lost, every other collection, and a hole before a request of other metrics.

**Cost.** A sender that sends no request at all when it is idle looks like one that lost a request, so each such pause makes its rates unknown for a window.

**Attack.** A gap of less than a period is not taken for a loss, since some SDKs date every delta from its first event, and would never be known. So the loss of an extra collection between two regular ones, as of a forced flush, is not seen.
Nor is the loss of the second collection of a sender that gives no start times, since nothing yet shows its period.

## Extra collections, and the second

**How it showed.** Those two cases gave a bounded 96.7 and 93.3 for 100. Found by reading, during the first fix.

**Fix.**

- Any gap between two deltas of a series, in collections that follow each other, is a loss if most of that series' deltas have started exactly where the one before ended (`Arrivals.onNextDelta`). A sender that dates deltas from their first events does not qualify, and one loss does not excuse the next.
  A delta that may be a [whole total](../../docs/series.md) is still taken for a restart.
- While nothing shows a sender's period, its next collection may follow a missing one. So the windows of a sender without start times begin at its second collection. Of two middle steps, the shorter is the usual one, so that a first loss does not hide a second.

**Tests.** Both expected failures of `OtlpLostCollectionsTest` now pass. It also has repeated losses, a short window, and a sender whose gaps are innocent. With real processes the two losses gave a bounded 90 and 80 before, and are now unknown.

**Cost.** A sender without start times is known one period later. A sender that restarts with the same resource, or that only now and then dates a delta from its first event, is unknown for `max_silence` and a window.

## Why the rest cannot be mended

A lost collection shows only by the hole that it leaves, and in these cases a healthy sender sends the very same requests:

- The sender gives no start times, and the lost collection was an extra one (`aMissingExtraCollectionWithoutStartTimesIsNotZero`, which is expected to fail), or it has lost most of its collections so far. That looks like a quieter period, or a longer one.
- An extra collection is lost, and no series that has mostly had no gaps is in the collections on both sides of it. That looks like a series that was idle, or is dated from its first event.
- An extra collection is lost, and the next delta is no less than all before it. That looks like a restart, after which a callback sends its whole total.

To be cautious in the first two would leave healthy senders unknown for good. In the third the rate is already wide, from zero to all that arrived.

## A review of the argument

It had a second independent review. **It is sound for the first two cases, and does not cover the third.** That rate is wide, but its upper end still lacks what was lost, so the truth can be outside it.
In a series that has mostly had no gaps, such a delta could be taken for a loss too. That would cost `max_silence` and a window at each restart of a sender, and leave no healthy sender unknown for good. It is left to try.

**Test today.** Deltas are [now refused](../otlp-without-guesses.md): `OtlpRefusalsTest.deltasAreNeverKnownEvenWhileTheyAreIdleAndSpoilNoOtherMetric`.
