# Bug 5103: a window that was made longer than a day lost its first day

**Found by** an independent test of windows, with a clock that it moved on.

**Symptom.** Two days after `[1d]` had become `[7d]`, the steps from before the edit were lost.

**Cause.** A step's shelf was chosen when it was written, and the brief shelf expired it.

**Mend.** Whenever a lasting sequence's steps are found only on the brief shelf, the keeper writes them to the lasting one. A sequence that becomes lasting reads its blocks again. A copy that was made only at the edit would be missed in a crash.

**Cost.** Up to two days of steps are stored twice, until the brief ones expire.

**Test.** `KeeperTest.theBriefStepsOfAWindowThatIsMadeLongerAreStoredAgainToLast`.
