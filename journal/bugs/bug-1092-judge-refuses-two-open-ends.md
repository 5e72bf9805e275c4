# Bug 1092: a check rejected two more right open ends

The check was at fault. Found by the simulation, in two seeds that failed `OwnRanges`.

**Seed 3202260** with `--series --hardship CHANGING_RANGES,MANY_GAUGES,BUSY_CLIENTS`. A server joined at 48 while the maximum in force was 10, and a maximum of 100 was to count from a later beat.
Its end was rightly open. The check compared it only with the rosters that list it, and all of those had the new maximum.

**Seed -3203599** with `--series --hardship LONG_FAULTS,WRONG_CLOCKS,MOVED_SERVERS`. A server was last heard above its range, in reports that a wrong clock had dated 48 minutes ahead, and died before it was enrolled.
The check looked for its last reading among those dated before the instant, and found none.

**Fix.** An applicant may be open above if its last reading, up to the instant, is above the limit in force then. A reading that is dated after its arrival counts from its arrival. Both still need a reading above the limit.

**Test.** `JoiningRangesTest.aMaximumThatIsRaisedFromALaterBeatLeavesItOutside` failed before. The second case has no test of its own. Both seeds now pass.

**Cost.** None.
