# Many sources and many queries at once

## The problem

240,000 sources with 50,000 queries had [never become bounded](sharing-the-queries.md#measured), but had been tried only on one full machine. The target
is 99.9% bounded, with the busiest coordinator's processor time falling 2.5 times from 4 coordinators to 16. **It is still missed, by far.**
Two collapses were mended on the way, and what is left is plain lack of processor time on each coordinator's one thread.

## The runs

About 30 virtual machines in one region, with security on: 16 coordinators of 4 cores and 10 GB, 3 catalog members of one core, 2 machines of clients, and 6 or 8
of 8 cores for the servers and their relays. Traffic went through tunnels that used the machines' own cores. `--spread` was 200 ms. The workload is the generator's, seed 701,
with a coordinator killed and later 1% of the servers [replaced](../docs/internals/bench.md#workload-folder). Two coordinators ran under async-profiler.

The clients never finished putting the queries, so **no record was complete and none was judged**. The figures are counts of the answers that clients received.

| run | what had changed | what happened |
| --- | --- | --- |
| 1 | nothing (`f8072840`) | Enrolment took over two minutes. The catalog logged more than 200 MB for a roster of about 20 MB, and coordinators kept losing it. |
| 2 | enrolment | The fleet enrolled in about half a minute. At 4,000 queries every coordinator lost the catalog for a minute, although neither they nor it were busy. |
| 3 | confirmations, successors, member sets, [running summaries](processor-time.md) | No collapse, and one eviction: that of the killed coordinator. Its thread was 92% busy from about 25,000 queries on, and about half of them were bounded. |
| 4 | a longer run, with ZGC and 6 GB on the coordinators | Worse: 97% busy, and evictions after the kill. It was meant to have the next row's changes, and by mistake did not. |
| 5 | later digests, quantiles, reviews; G1 again | Like the third. Summaries were cheaper, and the time went to widened answers instead. |

With 16 saturated, 4 were not tried, so the fall in processor time is **not measured**. A million sources were not run.

## What was mended

- **Enrolment flooded the catalog.** A relay applies again every second, and each application was proposed again. An entry was appended again after 0.3 s, however large,
  and every copy is read by every coordinator. Now a source is proposed once, a coordinator has at most 1,000 proposed at a time, and a large entry gets up to 1.2 s more.
- **Confirmations grew as the square of the coordinators.** Each was written, through three members, to the node that all coordinators watch at all members: 144 notifications with 16.
  When one was late, every spike asked for another. The write now goes to a node that nobody watches, followed by a read in the same round trip, and waiting spikes share it.
  We found this by reading the code, and changed both at once, so we do not know which mattered more.
- **Every move chose all successors with maps and streams,** which was up to 9% of a core while zones moved. It is the same choice, in arrays.
- **Every coordinator listed every selector's members in every zone,** and searched each changed zone again for each selector. A hundredth of a fleet is spread over nearly all zones.
  A `MemberSet` now keeps a count for each zone, and lists members when asked. It follows a change through the sources that differ (`RosterDifference`).
  A regular expression is still run at the put, so that it cannot cost a beat. No run had the old way at this size, so the gain is not measured.
- **The answer to a probe had every group of its zone worked out again,** and every probed term was summarised at every later amendment. Now only those with news are. With a group's ranks
  kept, quantiles fell from 0.13 to 0.04 cores.
- **Summaries were never divided among cores,** because the work was reckoned as terms times zones. It is now reckoned in members. Homes are reviewed less often when there are many queries.

## What limits it

In the fifth run, of a coordinator's 0.91 cores on its one thread:

| answers and probes | summaries | relays' frames | peers' frames | reviewing its share of the queries | planning |
| --- | --- | --- | --- | --- | --- |
| 0.25 | 0.21 | 0.14 | 0.10 | 0.06 | 0.03 |

Planning is starved, so answers need probes, and lateness has queries answered two or three times a beat. Queries were still being put, at 300 to 500 a second, which adds reviews and
subscriptions. So we do not know what a cluster would cost that had been given its queries first. The collector paused for up to 0.38 s.

The work follows the number of terms in each zone, added up over the zones. That is 1.6 million here, and 5.6 million for a million sources with 50,000 queries.
Sixteen coordinators do not carry the first, so the second would need well over 55, or a beat that is several times cheaper.

Not tried: 32 coordinators; answering and planning on several threads; and treating a small group's members in many zones as one group at their coordinator.

## A failure that came from elsewhere

After these changes `HostileClientIT.moreQueriesThanFit` failed in 2 runs of 4, and before them in none of 3: the bystander lost beats about 22 s in. We suspected the
member sets, and found two other things.

- **The history's thread had 45% of all samples.** Its index was keyed by maps of labels, whose hash codes are sums, so numbered queries with numbered groups collided
  by the hundred. `TrackKey` mends that. We took it for the cause, but the test then still failed in 3 runs of 6.
- **The test's JVM had the serial collector.** The 60,000 admitted groups make enough garbage for a full collection every 12 s, of 0.4 to 0.8 s, with the live heap flat at
  140 to 170 MB. That stops the bystander's own agent and relay, which are in the same process, and so ends its lease. The `leeway` script now gives a coordinator G1 even on a small
  machine, and the test uses it too. The test also fails if the heap fills during an attack, which the serial collector's pauses would have shown.

Six copies with G1 on a machine loaded to four times its cores all failed, with answers that came late. They forced a collection every 5 s, which we then dropped.
So a token's share of memory can still take much of a beat on a slow machine: [the budget is not of time](query-admission.md). And the limit on answers that wait
for the history counts an answer as one, however many groups it has.

## Wrong guesses

- **That the coordinators would be the first limit.** In the first two runs they were mostly idle.
- **That a concurrent collector would help.** It took about a fifth of a core, and slowed the thread that was already full.

## To repeat it

    ./leeway bench generate w --sources 240000 --queries 50000 --seconds 130 --seed 701

Add the faults to `w/faults.jsonl`, and start the roles as in [../docs/internals/bench.md](../docs/internals/bench.md#on-several-machines).
