# Bug 1619: a clone of a running machine passed for a replay

Found by a review of the documents and the journal.

**How it showed.** With keys, a clone of a running machine was taken for a replay for up to 90 s, and bounded answers counted only one of
the two.

**Cause.** A clone repeats its original's packet numbers, and the relay refused a repeated number in silence.

**Fix.** A relay challenges a repeated number that comes from another address. A clone answers, and the two are then heard as twins. A
replay cannot answer.

**Test.** `PacketCodecTest.theCloneOfARunningMachineIsHeardAtOnce`. The test that a replay from any address meets silence had to change,
since silence was the cause. It now demands that nothing is delivered, and that each replayed packet gets at most one shorter challenge.

**Cost.** A replay from another address draws one challenge, as one from an ended session always has.
