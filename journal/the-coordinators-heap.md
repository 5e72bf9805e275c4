# The coordinator's heap

**No new leak was found, and no single structure is large.** Two old references kept whole instants and rosters alive, and G1 left two fifths of the heap unused. Both are mended.

## The problem

At 60,000 living servers the four coordinators' collector took 0.36 cores before [a round of speed](a-round-of-speed.md), 0.64 to 0.75 after it, and 1.55 in a run that collapsed. In that run the heap after mixed collections grew from 1.0 to 2.8 GB.
These were single runs on a shared machine whose load differed, so the rise is not shown to come from the code. A pause must copy the open beats, whenever it comes. So the least cost is one such copy each time that all the free heap has been used, or about every 10 s.

## What changed

| change | evidence | gain |
| --- | --- | --- |
| `-XX:GCTimeRatio=99` | Past half of its limit, G1 grows the heap only when pauses take 8% of the time. One coordinator stayed at 3.7 GB of 6, its young generation fell to under 200 MB in the surge, and it paused eight times in six seconds. | not measured |
| `-XX:-ResizePLAB -XX:OldPLABSize=512`, on Java 17 | Finding the first object of a changed card took 46 to 56 ms a beat, a fifth of the pauses' work. [The fleet](agents-from-the-first-second.md) has the same settings. | The walk fell from 3.5 and 4.3 s to 0.8 and 0.7 s in two pairs of replays on a crowded machine. All the pauses' work fell by 2% in one pair and 29% in the other, so that gain is unproven. |
| A result that is kept for planning only counts its missing members. | It led to every zone's last reports and tallies of its instant, and to the names of the missing. A term that was shed kept all those until it resumed. | 1,206 last reports held, then 64 |
| A census that is not yet worked out holds no roster. | Below 10,000 servers, a selector that a thread did not use kept up to four rosters, each of another beat. | 307 rosters held, then 117 |

The last two rows are counts in heap dumps at beat 30 of a replay of 2,000 servers, with two coordinators of five evaluators. Its figures and messages stayed the very same, and its coordinators' heap fell only from 186 to 183 MB.
They matter when thousands of servers are silent and queries are shed. That they explain the growth in the collapse is a guess, since no dump of it was taken.

A busy coordinator now reaches its `-Xmx` sooner. One that pauses for under 1% of the time grows no more than before.

## Not taken

- **[Decoding each entry of the log once](patches/shared-entries.diff)** for all of a coordinator's threads. At full size that could save about 50 ms and 20 MB a beat, of 2,400 ms and 430 MB.
  A parsed query is 79 objects, so five copies of 6,000 are 65 MB. But `ThreadIsolationTest` rightly refuses it: no object that two threads reach may have a variable, and `Expression` and `Matcher` have caches.
  Those are locked or volatile, but the check would need a list of exceptions, which a fiftieth of the time does not justify. The patch has passed no test.
- **Other tenuring.** [An earlier run](the-coordinators-own-thread.md#the-collector) showed little, and the logs gave no new reason.
- **Comparing the settings in a small cluster.** The one attempt was starved of cores, and showed nothing.

## What stands in the way

In the replay's dump, the evaluators had 54% of a coordinator's heap and 63% of its objects. Their catalogs were half of that, and their parsed queries a third. The open rounds of all threads were 6%.
Each zone's tallies are kept for three beats, in case it falls silent, and each selector keeps five censuses. Both are copied at every pause.
