# Bug 977: a burst of costly queries widens others' answers where agents share the coordinators' cores

**How it showed.** In the audit's daemons of seed 9201, one token sent about 80 nests of `label_replace`. At the next beat up to 266 of 300 healthy servers were `source_silent`, in 39 of the other clients' queries. The answers were true, and the next beat was whole.
The attacks showed the same for two beats after their hostile queries, in seeds 9200, 9204 and 9210.

**The likely cause.** The whole cluster had four cores. The processes that hold the 300 agents set no value for up to 0.7 s then, so their reports missed the deadline.
It is older than the recent fixes: the same drill at bbc28c73, on four cores, had a gap of 0.8 s and one such beat (seed 9211). At 5e2392cb, one run on four cores had such a beat too, and one on eight had none, with gaps of at most 0.13 s (seeds 9215 and 9216).

**Open.** No fix has been tried, and there is no test, since the simulation does not share processors. Nobody has measured which processes take the time.
