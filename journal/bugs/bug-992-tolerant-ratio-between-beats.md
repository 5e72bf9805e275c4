# Bug 992: a tolerant ratio was not usable between beats

The check was at fault, and the answer was as narrow as it could be.

**How it showed.** Found by the simulation, seed 927037 with `--hardship WRONG_CLOCKS,FROZEN_CLOCKS`, which failed `LivingWithMissing` at 289226e4. With one server dead, a ratio with `every 1000ms` and `tolerate 2 missing` had nothing to act on
at an instant between two beats: its value over those that reported was almost five times as wide as its bound allows. No interval was wrong.

**Cause.** One server's value jumped from 2.14e11 to 2.23e11 within its clock's doubt about that instant, and was rightly reported as both. That alone makes the ratio as wide as it was.
The check excuses the width that such readings force, but `ClockDoubts` worked it out only for aggregates of one gauge, and gave zero for a ratio.

**Fix.** It now divides the sums of the readings. As for the other aggregates, a reading adds width only if its server truly held both its ends near the instant. Nothing is excused at a beat.

**Test.** `ClockDoubtsTest.aJumpExcusesOnlyTheWidthThatItGivesARatio`. With only this change, the seed passes at 289226e4.

**Cost.** None.
