# Bug 1612: a widened answer leaves out a server that has just started

**Open.** While a zone is silent or late, as in an overload, widened answers leave its just-started servers out of `members`, `missing` and the interval. Give a server work only once its agent is ready, or list it in the inventory first.

Found by the bench, whose judge still excuses it. The cause and the remedy are those of [bug 1611](bug-1611-late-list-is-not-awaited.md).

**Test.** `LateListTest.noIntervalLeavesItOut` is expected to fail.
