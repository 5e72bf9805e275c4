# Bug 1312: the first meter of a Micrometer rate read many times too high

Found by a test of the fix of 1265, with real processes.

**How it showed.** A rate with a window of 30 s had no meter until 30 errors came. It was bounded at 16.7 a second for a true 1, and its alert fired for three beats. No release had it.

**Cause.** The window began with the first meter, although the bridge knew that nothing had been counted before.

**Fix.** The time without a meter is part of the window, with no rise. The rate is still unknown until there is a meter.

**Test.** `MeterGroupTest.theTimeBeforeTheFirstMeterIsPartOfItsWindow`.

**Cost.** None.

**The first case again.** The rate was 1.01, as for a meter that had always been there.
