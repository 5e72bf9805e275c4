# Bug 992: a tolerant ratio was not usable between beats

This bug is open, and has not been traced.

**How it showed.** `./leeway simulate --seed 927037 --hardship WRONG_CLOCKS,FROZEN_CLOCKS` fails `LivingWithMissing`. With one server dead, a ratio with `every 1000ms` and `tolerate 2 missing` had nothing to act on
at an instant between two beats: its value over those that reported was almost five times as wide as its bound allows. No interval was wrong.

**Cause.** Not known. A value that changes near such an instant forces some width, and the check excuses that much. It may allow too little for a ratio, in which case the check is at fault.

**Test.** `HardshipTest.aTolerantRatioStaysUsableBetweenBeats`, which is marked as expected to fail.
