# Bug 1634: a sender that had split a collection stayed refused after it was put right

Found by a review.

**How it showed.** Its metrics were unknown until the agent restarted.

**Cause.** Nothing was taken as evidence of new settings.

**Fix.** A restart of the sender is: its oldest total comes with a start after its last split. Forgiving after a quiet time would bring back bug 1511, in which a part passed for the whole.

An operator's `leeway source forget` is such evidence too.

**Why it takes an operator.** OTLP marks no end of a collection, and says nothing of a sender's settings. A sender that has been put right sends the same bytes as one whose collections happen to fit for a while. `aSenderThatHasSplitOnceIsNeverBelievedAgain` and a sender that has been put right differ only in how long that goes on. So any rule that believes the first takes the second's next part for the whole. Forgiving after a larger whole request was tried, and was bug 1511. Forgiving once its connection has closed was tried too, since that is all that a restart of a sender of gauges shows. A splitter that only reconnected then had a part taken for the whole, which failed `aCollectionThatIsSplitIsNeverShownInPart` and `aSenderThatHasSplitIsNotBelievedForChangingItsConnection`.

**Test.** `OtlpRefusalsTest.aSenderThatHasSplitIsBelievedAgainOnceItsProcessHasRestarted`. For the command, `aSenderOfGaugesThatHasBeenPutRightIsBelievedAgainAtAnOperatorsWord`.
