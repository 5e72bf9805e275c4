# Bug 2233: the first answer after a restore can take a restarted server for a new one

Shown on real processes by an independent test of the fix of [bug 2126](bug-2126-restore-took-back-newness-in-part.md). In two of three runs a peak of 950 was bounded at 10 for one beat. The page stayed open.

**Cause.** A relay told an agent that its id is old only in reply to its next report, which it had counted by then.

**Fix.** The relay sends that order at once, and uses no expression of a report that does not name it.

**Test.** `RestoredServerTest.noWindowLeavesOutItsEarlierRun`.

**Cost.** A restore sends one order to each agent. One that misses it has unknown series for a beat.
