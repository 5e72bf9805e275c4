# A beat with 50,000 queries

## The problem

One run with 50,000 queries had been 99.98% bounded, only too old. The next, on a busier machine, **never recovered from its
first beats**: between 0 and 37% of the queries were bounded for all its 75 s. So it was not slow but unstable.

A coordinator built all its answers in one poll, and sent no heartbeats meanwhile. So relays hung up and
peers evicted it. Every new link cost a handshake and a full digest, every missed deadline a second evaluation of each query, and so the
next poll was longer. A profile of a replay put a beat at about 870 ms for each coordinator, against 160 ms for Kestrel's 5,000. Its top
lines were trivial getters: the time went in cache misses. Counting pointers gave some 25 for each query and 7 for each term in each zone.

## Options

1. **Heartbeats from another thread.** They would make a coordinator that is stuck for good look alive.
2. **Build answers on several threads.** It saves no processor time, and ends "one owner for each piece of state".
3. **Have each coordinator answer only what its clients watch.** But each needs every term's result, to probe and to plan.
4. **Do less, and do it in turns** (chosen).

## What we did

- **Turns.** `QueryQueue` hands out 1,500 queries at a time, those that this coordinator's own clients watch first. One with too much to do
  is now late, and not dead.
- **Selectors that pick the same members of a zone share one slice.** Its sum, highest and lowest are found once, as its digest comes in.
- **Sets of queries are bitmaps, and maps of terms have primitive keys.** A term remembers its members, and six numbers in place of its last six results.
- **The index for spikes is only added to.** It had been rebuilt every 0.9 s while queries were being put.
- **The history is written on its own thread,** and the heap is in huge pages.
- **A relay waits when many sources are overdue at once.** That is slowness and not loss, and asking doubled the work of whatever was slow.

| one run each, 60,000 sources, on a shared machine | bounded | age p50 | age p99 |
| --- | --- | --- | --- |
| before, 512 MB heaps | under 40% | | |
| turns and shared slices, 1 GB, at a load of 60 | under 80% | | |
| and the index for spikes; 22 cores; a profiler stalled it for 15 s, and it recovered | 78.1% | 0.51 s | 2.69 s |
| the same with no profiler, on 32 cores | 99.98% | 0.42 s | 1.04 s |
| and watched queries first | 100% | 0.38 s | 0.71 s |

The load of the machine changed between rows by more than the code did, so they show the order of things and little more.
[../docs/benchmarks.md](../docs/benchmarks.md) has the final version on a quiet machine. With Kestrel's queries, the time from the last
digest to the last answer made is now about 45 ms, probes included.

To run that load today:

    ./leeway bench --sources 60000 --queries 50000 --metrics 3 --coordinators 4 --seconds 70 --seed 21

## Wrong guesses

- **That the last row's age was the coordinators' building of answers.** Two of the four had no clients at all. They had been evicted for a second at the
  start, and clients never went back. A rolling restart would leave every client on one coordinator. A Java watch now returns to its first.
- **That a profiler could be attached to look.** Starting a flight recording stops a JVM for long enough to be evicted.
- **That a missing zone costs little.** Counting its members visited every slice of every term. At a million sources in 4,252 zones that became 80% of each
  coordinator's time once zones went missing, and so kept them missing. It had been in the very first profile, and we had left it as a cost of failure only.
  It is now a pass over two arrays: 5 ms in place of 150 for 2,000 such terms, in a loop by itself.

## What is left

Every coordinator still merges every term and makes every answer, so that part of the cost is multiplied by their number, and the
partials by its square. With 16 coordinators for Kestrel's fleet they took 2.9 cores on a busy machine, against 0.7 with one, and 2.2% of streaming reached them.
Giving each term one coordinator that merges it would mend that, at the price of another hop in every answer and a second kind of
ownership to fail over. We left it: one coordinator carries 60,000 sources, so 16 are for a million, where this cost is small.

## What grows with the coordinators

Messages into coordinators, in replays of 70 s of Kestrel with the number of coordinators patched, in percent of streaming. A message counts once for each 1,400 bytes.

| | 4 | 16 | grows as |
| --- | --- | --- | --- |
| partials | 0.086 | 1.318 | nearly the square: a wide term has members at most coordinators, and each tells all |
| peers' heartbeats | 0.020 | 0.400 | the square |
| spikes passed on to peers | 0.036 | 0.182 | the number of peers |
| all that relays send | 0.187 | 0.195 | not at all |

In a real run with 16 on 16 cores, the coordinators' own threads took 1.7 s a beat between them. The compiler took another 0.5 s, the API's loops 0.3 s and the history 0.1 s,
since each process warms up, and keeps every answer, for itself. (The bench failed that run, because its replay fell 7.5 s behind at some point. We only profiled it.)
One such thread spent 17% on planning, 15% on building answers, 13% on reading and merging partials, 13% on sending, 11% on its own zones' digests and summaries, 5% on judging its
peers at each poll, and 4% on spikes. So there is no one thing to mend. Each coordinator has a sixteenth of the evidence, but goes through every term to plan, and every query to answer.

One part grows faster than the square. For each entry of each partial, every coordinator adds up that term's members in all the partials, to see whether it can be answered yet.
In the replays, that and building answers took 45 ms a beat in all with 4, and 390 ms with 16. A running count would save part of those 13%. It would be more state to keep right
when a partial is set aside, and more work for small clusters, so we left it.

Three fields were kept for speed, and had never been measured alone. These are median ms a beat for all 16 coordinators, in three replays each:

| | part of the work | with | without | so |
| --- | --- | --- | --- | --- |
| `PartialMerger`'s array of partials | merging and building answers | 378 to 418 | 447 to 477 | kept, though with 4 it makes no difference |
| the size kept in `GroupEvidence` | summaries | 54 to 58 | 57 to 58 | removed; with 4 it was 40 to 45 against 40 to 42 |
| the bitmap of zones heard | summaries | 54 to 58 | 53 to 68 | kept, but only because the code is shorter with it |

## After group reports and estimates

With group reports, estimates and the work for long links, full-size Kestrel cost more than at `fa388a0`. On a quiet machine coordinators went from
0.69-0.72 cores to 1.04-1.06 at `77eb0343`, and relays from 0.93-1.00 to 1.38-1.39. With `--estimate-budget 4` they took 1.37 and 1.65.

This profile is a flight recording of 20 s of one real run, with 60,000 sources and estimates on. The machine was busy and starting the recording made
zones go missing for some beats, so answers with missing members weigh more in it than they should. The shares are of samples in Java code.

| coordinators, 9,616 samples | share | relays, 3,651 samples | share |
| --- | --- | --- | --- |
| building answers and probing | 22% | making digests, nearly half of it for probes | 32% |
| planning filters | 17% | estimates: moves, reviews and orders | 19% |
| summaries of terms | 16% | sending frames | 8% |
| taking in digests | 15% | the uplink's work at each poll | 8% |
| estimates | 7% | opening datagrams | 6% |
| sending answers to clients | 4% | indexing each new plan | 5% |

There is no one cause. We changed only what leaves behaviour the same:

- **`Claims` counted a group's known values at every use of its report,** which was 6.6% of a coordinator's samples, spread over the rows above. It now counts
  again only if the zone has gained a value since the report.
- **A relay's hottest streams are loops:** a group's peak, the median of a common move, the index of a plan, and the searches of its links at each poll.
  It also no longer looks up the report of a source that is present before deciding not to ask it again.

| in the order run, on a shared machine | coordinators, cores | relays, cores | bounded | age p50 | age p99 |
| --- | --- | --- | --- | --- | --- |
| before, load about 40 | 1.41 | 1.50 | 93.4% | 0.298 s | 0.476 s |
| after | 1.32 | 1.35 | 100% | 0.264 s | 0.367 s |
| before | 1.29 | 1.45 | 100% | 0.188 s | 0.252 s |
| after, load about 20 | 1.22 | 1.26 | 100% | 0.187 s | 0.269 s |

So relays gained about 12%. Coordinators gained about 6%, which is what the profile predicts but less than the spread between runs. Age did not measurably change.
A replay of 8,000 sources and `./leeway simulate --seeds 100` print the same before and after. Each row is Kestrel of 60 s, measured over its last 20:

    ./leeway bench --workload kestrel --estimate-budget 4

Most of the added cost remains. [A later entry](processor-time.md) follows up these three leads:

- Each digest, even one that answers a probe of one group, makes the relay and then the coordinator check every pool and band of the zone again.
  Checking only the groups that it touches would need care, since both checks are in the trusted core.
- Maps keyed by groups compare arrays of positions, because a plan, a digest and a slice each have their own copy. That is about 7% of a coordinator's samples.
- About a minute after the start, the optimising compiler had used 33 s of one coordinator's 77 s, and 26 s of one relay process's 73 s, some of that because of
  the recording. Short runs therefore probably overstate the steady cost, and more so as the code grows.

A profile of a replay did not help: about a third of its samples are the simulated agents, and digests are under 6%.
