# A million servers, with threads and shedding

## The questions

Each was written before its machines were borrowed.

1. Does one quiet machine of 32 cores hold 240,000 living servers of gauges with 20,000 queries at 99.5% usable, and where does the time go?
   The machine on which the code is written is too busy to say.
2. That machine was too slow to play them. With cores of their own, do four coordinators of eight cores hold that quarter of the million, through the loss of one and an outage of the catalog? What is then the busiest thread's work?
3. What do the lighter thread and the pacing of puts change for that quarter? It ran on the machines of a run of series.
4. Does the whole million keep answering, where [it collapsed](a-million-living-servers.md) at 15,000 queries, and how many of 50,000 do 16 coordinators admit? The quarter cannot show the work that each coordinator does for the whole fleet.
5. With greetings bounded and a late cluster doing no extra work, does the million enrol, and what then limits its queries? The collapse needed 4,300 zones and 16 real coordinators, which one machine cannot play.

## The runs

Each was made once, with security on, on virtual machines whose speeds differ by up to a factor of two. The workload was `--living --sources 240000 --queries 20000` or the million's, and the queries were put from the first step on.

### One machine could not play the quarter

At `c8c55b412` its 32 cores were saturated before any query: the fleet took 2,400 core-seconds in 130 s, and the relays 1,000. Enrolling took 130 s in place of the 45 that the bench allows, with about 2,500 adoptions, so the clients gave up.
Once all had enrolled, the headroom was 75%. On separate machines the same fleet enrolled in 50 s.

### The quarter, on four coordinators of eight cores

A coordinator was killed for 8 s at 145 s, and two of the three catalog members for 12 s at 178 s. Neither run had an offence.

| | `bb3938910`, seed 9102 | `0b01069af`, seed 9105 |
| --- | --- | --- |
| puts never acknowledged | 8,400 | 0 |
| usable; away from the faults | 83.6%; 86.1% | 82.5%; 87.1% |
| the same, of fleet-wide queries | 42.5% | 51.9% |
| age, p50 and p99 | 0.78, 1.87 s | 0.65, 1.86 s |
| reports | 4.19% | 4.29% |
| a coordinator's own thread, before the faults | 70 to 85% busy | 70 to 86% busy |
| the faults settled | never | never |
| the bench's verdict | failed, for lag and the puts | passed |

**The lighter thread carries 20,000 queries where it carried 11,600, and still has no room for a fault.** Before the kill, 98 to 99% of the second run's answers were usable. After it the other three could not catch up within the run.
With no query the thread is 17% busy. With them its profile is flat: answers 23%, digests 16%, partials 11%, plans 9% and estimates 6%. Queries of gauges have no evaluators, so the other seven cores take 10% of one between them.

### The million did not enrol

**This is worse than at `19d3f159`, where a million enrolled in 146 s.** `e4831fdb5` had 16 coordinators of eight cores, 32 machines for the fleet and its relays, and seed 9107. All agents started at once, 200 s before the first step.

The first coordinator was evicted 25 s later, and the roster stopped at 337,000. From 70 s on, for most of the time, only one coordinator was active. There were 53 evictions and takeovers and 10,099 adoptions, and no query was ever put, so nothing was judged.
From outside, the median machine was 61% busy and half full, and the five busiest were the fleet's, at 79 to 92%.

Three quarters of a coordinator's thread went to greetings: 54% to encoding the zones' lists of new runs, and 15% to cutting them down (`Round.listsInForce`). That is [the loop of the second million](a-million-living-servers.md), whose limits on names are unchanged.
A greeting has five names for each of 4,300 zones and for each open beat, and is made anew for each peer. We guess that its size breaks the link, which is then dialled and greeted again. That was not traced, and nor was what has changed.
Enrolments are paced, but the lists are of those that wait. [The trace](behind-is-not-broken.md) later showed that greetings were only the last of three causes, and that the quarter was sunk by the outage and not by the kill.
