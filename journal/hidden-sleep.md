# A sleep that a step hides

## The problem

`./leeway simulate --seed 3302001291 --series` gave a wrong interval. A relay was paused for a minute. Meanwhile its host slept for 118 ms, which stopped
the monotonic clock, and its wall clock was set back by 126 ms. The two clocks then differed by 8 ms, and a minute allows 12 ms of drift, so `WallClock` saw no step.
The relay kept its old bounds on the time. Its round trips took 100 ms, so they overlapped those bounds and did not refute them.

## The choice

A gap of over 3 s between two readings of the clocks counts as a step: `ClockSync` forgets what round trips have told it, and ignores those that began earlier.
Relays and agents read their clocks at least every 2 s, so the rule is the same for every lease. With the default lease they did so already.
It costs one round trip, after a pause that has outlasted the default lease anyway.

These lost by argument alone:

- A gap of one lease would leave a minute's drift to hide in, with the longest lease.
- Using only the latest round trip gives up the quick ones that make a clock sharp, and is still wrong until the next.
- Linux's `CLOCK_BOOTTIME` counts sleep. Java has it only through `/proc/uptime`, in steps of 10 ms, at the cost of a file read for every datagram.

## What remains

A sleep takes no time on the monotonic clock, so it can fall between any two readings. If the wall clock is set back by just as much, nothing on the host shows it.
The two must now cancel to within 1.3 ms: twice 200 ppm of 3 s, and the error of the readings. [The guarantees](../docs/guarantees.md#what-is-assumed) say so.

## The runs

The seed meets the same faults as before, and passes. `TrialTest` keeps it, and `ClockSyncTest` has the case by itself.
A seed can drift away from its fault, so the script `HiddenSleep` arranges the same, and `PlantedBugsTest` sees it fail without the rule.
Two older examples there let a minute and half a minute pass without a reading. They now read the clocks each second, and assert the same.

Seeds from 5000001 were then run: 1,500 plain, 1,500 with `--series`, 1,000 with `--large` and 1,000 with both. None failed.
