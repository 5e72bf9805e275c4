# Keeping the steps of windows

## The problem

[A window over answers](windows-over-answers.md) needs an expression's value at each step, for up to 35 days. Those must outlast the loss of any one coordinator's disk, no beat may wait for a disk,
and a step that was lost must never clear an alert. The aim for 5,000 groups was under 0.5% of streaming, 0.3 cores and 20 GB, and a 30-day budget that is usable 99.9% of the time.

## Who keeps a step

| option | why not, or why |
| --- | --- |
| Two keepers that the catalog names, and the readers' coordinators. This was the design. | It needs placement, moves, a rule for regions, and a load over the network whenever a client or a home moves. It was not built. |
| Two keepers by a hash, with no catalog. | Each change of the coordinators moves a month of steps. |
| **Every coordinator keeps every step.** | Any can answer any window at once, a region has all the steps up to its cut, and filling in is the only transfer. |

With four coordinators the design's traffic was the same, since it sent each step to three. The price is that more coordinators give no more room for steps: the disk's limit is about 6,400 groups of a month.

**No answer waits for a step.** The design had an answer wait for the step of its own beat. A window now ends just before its instant, so its newest step is at least a beat old.
The keeper folds each window ahead of time on its own thread, and hands the results to the coordinator and its evaluators.

## A gap, or a loss

A step that is not on the disk may never have been made, which may be tolerated, or it may have been lost, which may not.

| option | why not, or why |
| --- | --- |
| Call it lost if a checksum fails. | A deleted file, or a log that was cut short, fails none. |
| Have each record name the one before. | That misses the loss of the tail, which holds the steps that matter most. |
| **Store each confirmed gap, and a mark.** Before the mark, absence is loss. | It needs no knowledge of what went wrong. A write that fails moves the mark past its steps, or else deletes it, which works on a full disk. |

A keeper vouches only for the time after its mark. One voucher is not enough: a coordinator that was down would confirm a gap for steps that its peer made and then lost with its disk.
All would be too many, since then an outage and one lost disk would spoil a month. So a gap needs over half of those that reply. A disk that hangs cannot delete its mark, which is bug 3900. Only the catalog could tell that from a crash, and it does not know when each coordinator last ran.

## Wrong guesses

- **A new keeper began with no peers,** until its first tick, and so confirmed gaps alone. The first test of a lost disk found it.
- **The mark was capped at the present.** A step is made up to a beat before its time, so the loss of the last one passed for a gap.
- **Folding a whole window at each step was thought to be free.** It took 0.0016 cores for 200 groups, which is little. But it came in two ticks of each minute, which by scaling is over a second each
  at 5,000 groups, so the newest step would have missed its beat. Now the middle of a window is folded once in 16 steps, and each key has its own edges of blocks. Together those gave 0.0007 cores for 400 groups.
- **The design's 72 kB a group** assumed a smaller fold. One takes 450 bytes, and blocks of 128 steps gave 180 kB a group with 400 groups. Blocks now have 256 steps.
- **Copies that contradict each other** first gave the earlier one. A wrong clock could then have decided a step for good, so they give their hull.
- **After a restore** the time since the backup's last step counted as before the beginning, so a budget was filling for another month. It is now a gap.

## What it costs

    java -Xmx5g -cp 'cli/target/lib/*:coordinator/server/target/test-classes' io.leeway.coordinator.keeper.StepLoad /tmp/load 250 20

This writes 30 days of 250 keys with 20 groups through the real files, loads a window over each, and runs a keeper for some hours of made-up time. Processor time is that of its threads, on a machine with a load of about 100.
Each column is one run. Nothing was measured beside 60,000 real agents, and the hidden queries themselves cost what any query does.

| | blocks of 128 | blocks of 256 |
| --- | --- | --- |
| stored | 7.58 GB, or 35.1 bytes a value | the same |
| running | 0.0094 cores | 0.0196 cores |
| the slowest tick | 964 ms | 1,400 ms, and 626 ms in the median minute |
| heap | 1,627 MB | 662 MB |
| loading | 244 s, with 195 s of processor time | 137 s, with 198 s |
| sent | 18,200 bytes a second | the same |

Both runs had a fault of method. Their peers came and went twice a minute while the window still had the block in which the steps began, so that block was asked for again and the middles were folded anew.
With that mended, 500 groups took 0.0004 cores in place of 0.0027, and their slowest tick 39 ms in place of 403. That was not repeated at 5,000. So the table shows what a coordinator's coming or going can cost:
a tick of over a second leaves windows without their newest step for a beat. The heap was also read after other threads had allocated, which may explain the first figure. Read properly, 500 groups took 81 MB.

Four ends of 5,000 groups to three peers each minute are 1,000 values a second, and streaming is 300,000. Filling in a whole month was not timed. At 4 MiB a second its 16 GB on the wire take about an hour.

## 35 simulated days

    java -cp 'cli/target/lib/*:testing/commands/target/lib/*:testing/simulation/target/test-classes' io.leeway.simulation.trial.WindowMonth 7 30 2

Six servers in one zone have three coordinators, and `WindowMonth` lists the faults: 140 restarts, 35 cuts, nine lost disks and one outage of all. The last argument is the lease in seconds.
Every answer is held to `TrueWindows`. A beat counts as usable if the first healthy coordinator's answer may be acted on, and the figures are for the five days after the window had filled.

| seed, lease | answers that held the truth | the 30-day budget was usable | a ten-minute maximum was decided |
| --- | --- | --- | --- |
| 7, 2 s | 15,087,546 | 99.997% | 99.998% |
| 7, 10 s | 2,775,161 | 99.991% | 99.989% |
| 9, 10 s | 2,774,580 | 99.986% | 99.986% |

The runs of seed 7 began before the middles, the larger blocks and the last two mends above. A run with those, of seed 8 and a lease of 10 s, held the truth for 25 days and was stopped before its window had filled.
Seed 9 had all those, and the mends of bugs 4043, 4044 and 4060. It took 27 minutes of one core.

**The budget's certain interval was open after the outage.** One step of which nothing is known leaves a sum unbounded, although its gauges have ranges. So a month's budget is acted on by its `reported` interval, with the missing time beside it.
