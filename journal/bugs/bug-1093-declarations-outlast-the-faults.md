# Bug 1093: a check took a long row of writes for one that was unacknowledged

The check was at fault. Found by the simulation, seeds 3202203 and 3202228 with `--series --hardship CHANGING_RANGES,MANY_GAUGES,BUSY_CLIENTS`, which failed `Recovery`.

**Cause.** A trial begins by declaring its metrics, each when the one before has been acknowledged, and `MANY_GAUGES` has over 30. With round trips of 400 ms and a busy catalog each took about 2 s.
At the deadline the row was still advancing, and the write that was unacknowledged was about 2 s old.

**Fix.** The ten beats count from the last step of that row, if that is later than they would otherwise. A declaration that is stuck still fails within ten beats, and a trial whose row ends before its faults do is judged exactly as before.

**Test.** Both seeds now pass. The workload is unchanged.

**Cost.** None.
