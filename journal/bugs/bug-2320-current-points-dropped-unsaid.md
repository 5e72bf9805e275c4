# Bug 2320: the history dropped current groups without a warning

Found by an independent test of several tokens.

**How it showed.** With 63 tokens, an instant query of one token's answer succeeded with 15 of its 480 groups. The fix of bug 1642 had
caused that.

**Cause.** Rings were evened out by size, so a busy token's could hold less than one beat. A track that was dropped while it was current was
not noted as lacking.

**Fix.** A ring that would lose points of the last two minutes takes the oldest page of any other. A track that is dropped while current has
reads warned, as one that the index evicts does.

**Test.** `HistoryTest.aBusyTokenKeepsItsLatestAnswersAmongManyModestOnes` and `aReadIsWarnedOfACurrentAnswerThatItsRingHadNoRoomFor` both
failed before.

**Cost.** A token whose last two minutes fill the whole history shortens the others' to one page, or to as long as its own.

**Failed attempt.** At first a modest token could still take a page back from the busy one in place of overwriting its own older points. The
script's reads were then whole or refused, but up to 5 of 30 were refused.

**Test today.** `HistorySizeTest.aBusyTokenKeepsItsLatestAnswersWithNoGap` and `TimelineTest.thePresentIsReadWithoutADisk`, since the history is now on disk.
