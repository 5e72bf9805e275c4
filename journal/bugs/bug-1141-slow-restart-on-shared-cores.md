# Bug 1141: coordinators that all restart on a few cores are back late

**Open.** If all coordinators restart at once on a few cores that they share, answers and pages can take over 20 s to return, against the 18 s promised. They are true. Give each coordinator its own machine.

Found by the audit, seed 9302 of its cluster of series, at 874947d5.

**How it showed.** All seven coordinators were killed just after a server went beyond a threshold. The page of an alert with `for 3s` came 20.3 s after they were started again, where ten beats are 18 s, so `no_alert_is_lost` failed once in 36.
The page did come, the three alerts without `for` had paged before the kill, and no answer was wrong.

**Cause, as far as it is traced.** The seven shared four cores with the catalog, the relays, the fleet and the clients. In the two logs that were read, a coordinator took 8 to 9 s to open its ports, and the first of them was ready after 18.5 s.
The first bounded answers were of 15.5 s after the start, and the alert then needed two more beats. That points to a wait for processors, but there was no control on more cores, and it is not known whether the latest fixes made a start slower.
The same cluster passed with seed 9206 at 5e2392cb. Four coordinators were as late on three cores ([bug 210](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms)).

**What was tried.** We started the ten processes of the test below on one busy core, and timed them until all seven coordinators were ready. Each row is one run, on a loaded machine.

| | seconds | seconds of a processor |
| --- | --- | --- |
| the JVM's defaults | 60 | 57 |
| an archive of the classes that a start loads (59 MB) | 39 | 37 |
| no optimising compiler | 35 | 33 |
| both | 20 | 19 |

So the start waits only for the processor, and not for any timeout. Even both changes miss the 18 s, so neither was kept. Large fleets need that compiler, and an archive fits only the JDK that made it.

**Test.** `CrowdedStartIT` starts three members and seven coordinators on one busy core, and is expected to fail. Given all the time that they needed, they were ready after 50 s, so a faster machine fails it too.
