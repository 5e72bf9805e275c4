# Bug 2233: the first answer after a restore can take a restarted server for a new one

**Open.** If a server restarted while the catalog was lost, the first answer of a window after `leeway restore` can be bounded without its earlier samples. Start the clients a few beats after the restore.

Shown on real processes by an independent test of the fix of [bug 2126](bug-2126-restore-took-back-newness-in-part.md). In two of three runs a peak of 950 was bounded at 10 for one beat. The page stayed open.

**Cause.** By reading, a relay tells an agent that its id is old only in reply to its next report, which it has counted by then.

**What is left to try.** Send that order at once, and use no expression of a report that does not name it.

**Test.** None yet.
