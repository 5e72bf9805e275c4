# Bug 825: a full filter refused most new plain writes, for good

Found in a review of the fixes of the catalog.

**How it showed.** A review of [the fix of bug 106](bug-106-late-write.md) found it, and no release had it. By the filter's own figures, a script that puts 5,000 queries every hour, with keys as the documents advise,
would have had 3% of its writes refused after eight days, and 83% after six weeks. A new token was no way out for administrators, or without security, since those all share one filter.
Each token that ever wrote also kept its filter for ever, so the heap and the snapshots grew without a limit.

**Cause.** `UndatedKeys` never forgot a key.

**Fix.** It has two generations. Once they hold over 50,000 keys, the older is dropped daily, by the log's own time stamps. So a flood cannot push a key out within a day, and is itself forgotten after two.
A wrong clock can only make a key go early, and never before its outcome does.

**Cost.** Version 6 of the snapshot. A plain try that a proxy holds for over a day, and through 100,000 writes, counts again. No memory of a fixed size can refuse every old key and accept nearly every new one,
and that case is far less likely than a script that runs for weeks.

**The filter is gone.** It still claimed a few new keys: 1 in 30,000 for a token that made 100,000 such writes a day, and 4% for a million. Each key is now kept as a hash of 64 bits, so that happens to under one write in a trillion
(`noNewWriteIsTakenForALateTry`). It costs 8 bytes of a snapshot and up to 32 of heap for each key. So a token may make a million such writes in a generation, and is then told to send the header (`aTokenThatHasFilledItsDayIsRefusedAloneAndUntilTheNext`).

**Tests.** `WriteOrderTest.aScriptThatWritesEveryDayMeetsNoMoreRefusalsAsTheDaysPass` and `aFloodMakesNoKeyForgottenWithinADayAndLeavesNoTraceAfterTwo`.

A further review, by reading only, found only what is said above: two stamps that differ by a day, as from one wrong clock, drop both generations.

**Test today.** None. The filter has gone, since [writes name what they replace](../writes-name-what-they-replace.md).
