# Bug 1141: coordinators that all restart on a few cores are back late

Found by the audit, seed 9302 of its cluster of series, at 874947d5. *Open.*

**How it showed.** All seven coordinators were killed just after a server went beyond a threshold. The page of an alert with `for 3s` came 20.3 s after they were started again, where ten beats are 18 s, so `no_alert_is_lost` failed once in 36.
The page did come, the three alerts without `for` had paged before the kill, and no answer was wrong.

**Cause, as far as it is traced.** The seven shared four cores with the catalog, the relays, the fleet and the clients. In the two logs that were read, a coordinator took 8 to 9 s to open its ports, and the first of them was ready after 18.5 s.
The first bounded answers were of 15.5 s after the start, and the alert then needed two more beats. That points to a wait for processors, but there was no control on more cores, and it is not known whether the latest fixes made a start slower.
The same cluster passed with seed 9206 at 5e2392cb. Four coordinators were as late on three cores ([bug 210](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms)).

**What was tried.** No fix: a start would have to take less of a processor.

**Test.** `CrowdedStartIT` starts three members and seven coordinators on one busy core, and is expected to fail. Given all the time that they needed, they were ready after 50 s, so a faster machine fails it too.
