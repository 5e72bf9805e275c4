# Bug 1132: the fix of 1044 made a rare delta unknown for good

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by a test of the fixes of the agent, with real processes.

**How it showed.** A counter rose once, in a delta that was dated from its event, half a second before a collection. Its rate was never bounded afterwards. No release had it.

**Cause.** That half second was taken for the sender's period, so every punctual collection seemed overdue.

**Fix.** A delta's length counts as the period only if the next delta has the same length, or nothing else is known.

**Test.** `OtlpLostCollectionsTest.aRareDeltaThatIsDatedFromItsEventDoesNotMakeEveryCollectionOverdue`.

**Cost.** A sender whose every delta has one length, well short of its period, stays unknown. It sends exactly what one does that loses most of its collections.

**The first case again.** The rare delta's rate was bounded in 15 of 15 answers.

**Test today.** Deltas are [now refused](../otlp-without-guesses.md): `OtlpRefusalsTest.deltasAreNeverKnownEvenWhileTheyAreIdleAndSpoilNoOtherMetric`.
