# Bug 2690: the bench judged a true firing wrong

Found by [a measurement](../cost-of-the-fixes.md) of `8b587f37`, in the run whose host was most crowded.

**How it showed.** One offence, of which only the start was kept: `alert: it was not firing: AnswerDetails[labels={}, status=WIDENED, lo=`.

**Cause.** The judge held each beat that missed under 5% of the members to the value over those that reported. But Leeway also applies a tolerance to [the holders](bug-1743-tolerance-hides-the-holders.md), and so may find that such a beat lacks evidence.
It then [asks the missing agents what they read](bug-1620-wait-spans-an-unseen-failure.md), and fires if the condition held with their readings. The judge took that for a firing across a failure.
[Bug 2691](bug-2691-rare-series-still-often-unusable.md) made such beats common. By the code, a late report whose better answer no client saw would do the same.

This was provoked with 600 living servers, 60 alerts on single customers with thresholds 1% below their sums, and 25 servers cut off for two beats. A replay and a run of real processes each had 50 offences that began with the same words.
The record of the first offence was not kept, so it is not proved to have had this cause.

**Fix.** A beat at which the condition fails over those that reported still forbids a firing at that beat. It forbids a later one unless the condition held with the true readings of the servers that it names as missing.
A server that was dead or had not filled its window adds nothing. The same replay then had no offence, and nor had the real run's record.

**Test.** `LivingJudgeTest.aLaterFiringMayCountWhatAMissingMemberReadButThatOfTheSameBeatMayNot`. `aBeatAtWhichTooManyAreMissingPausesAnAlertsWait` still refuses a firing across a true failure.

**Cost.** The judge no longer objects to a firing across a tolerated beat that failed only for want of a living server's reading. It works out one more sum for an alert's widened answer.
