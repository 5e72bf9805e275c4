# Bug 721: an agent that had been told a time far ahead had unknown values until that time came

Found by the simulation, in a review of the fixes of clocks.

**How it showed.** In a trial with `WRONG_CLOCKS`, two healthy servers stayed `value_unknown` after every clock had been put right.

**Cause.** The fix of [bug 210](bug-210-slewed-and-paused-clocks.md) widens an instant by each correction of the clock that may have followed it. It judged that by the time
which the correction itself gave. One that gave a time far ahead seemed to follow every instant.

**Fix.** `ClockSync.forInstant` goes back from the latest correction, and stops at the first that came before the instant.

**Test.** `ClockSyncTest.timesThatWereFarAheadWidenNoInstantAfterTheyWerePutRight`.

**Cost.** None.

**Attack.** A review read the fix, and found nothing.

**Attack.** A review, by reading, looked for a correction that is passed over although it followed the instant. That needs a later correction to a time before the instant, and an agent does not report an instant that it takes to be ahead.
Once it has been put right again, the newest correction counts. `WrongRateTest` covers relays that lag by 100 ms to 2.5 s.
