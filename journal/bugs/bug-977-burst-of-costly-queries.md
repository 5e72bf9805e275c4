# Bug 977: a burst of costly queries widens others' answers where many agents share a few cores

**Partly open.** If scores of agents share each core, as in a test, a burst of costly queries from one token can make healthy servers `source_silent` in others' queries for up to five beats, as far as the audit has seen. The answers are true. Run one agent on each host.

**How it showed.** Found by the audit, with real processes. In the audit's daemons of seed 9201, one token sent about 80 nests of `label_replace`. At the next beat up to 266 of 300 healthy servers were `source_silent`, in 39 of the other clients' queries. The answers were true, and the next beat was whole.
The attacks showed the same for two beats after their hostile queries, in seeds 9200, 9204 and 9210.

**The cause.** The whole cluster had four cores. The processes that hold the 300 agents set no value for up to 0.7 s then, so their reports missed the deadline.
It is older than the recent fixes: the same drill at bbc28c73, on four cores, had a gap of 0.8 s and one such beat (seed 9211). At 5e2392cb, one run on four cores had such a beat too, and one on eight had none, with gaps of at most 0.13 s (seeds 9215 and 9216).

Sampling each thread's time on three cores showed that the coordinators are not to blame. For the three seconds in which servers were silent, the agents took three seconds of processor, or 10 ms each, and the coordinators no more than they did afterwards, when none was.
The nests are expressions that every agent evaluates once, at the same beat. On a server of its own, 10 ms does no harm.

**Fix.** A quarter of the agents' time went on filling in replacements, for which `LabelReplace` used the JDK's patterns, at many times the steps that it was charged. It now takes one pass (`LabelReplaceTest` holds it to the old grammar).
A costlier burst could silence a server that had a core of its own. That is [bug 1040](bug-1040-expressions-hold-up-reports.md), and is mended.

**What is left.** On three cores the drill still had two beats with silent servers after these fixes, as it had before. Each agent may still spend a million steps on new expressions before a report, and 300 of them cannot do that on four cores in time (`ReportingThreadTest.threeHundredAgentsOnFourCoresMeetABurstWithinAReportsDeadline`).
An agent cannot know how many others share its cores. An allowance that fitted 75 to a core would be under 200,000 steps, which is less than the 2,000 each that 128 cheap expressions are sure of, so honest queries would start later everywhere.

**An attempt.** With an allowance of 200,000 steps that test passed, and three others failed. None of the 128 expressions of `aBurstOfCostlyExpressionsTakesLittleOfEachSampleAndIsEvaluatedInTheEnd` had a value after ten minutes,
where all do now, and a modest one was kept out for over two minutes. So queries that work would have been unknown on every server, for the sake of those that share cores. It was not kept.

**A second attempt.** The agents of one process shared a budget of real time for new expressions: a tenth of the time, and 20 ms at once. With 300 agents in three processes on three cores of a busy machine, 84 new queries spoiled 4 of a bystander's beats with it, and 11 without, in one run each.
But the three new queries that were read were still warming up over 40 s later. It was not kept.

**Cold code is a cause too.** In that cluster the first four queries of series, all cheap, made a beat late. Two more sets of the same kinds did not. The first took twice the time of the agents' own thread, and the JIT compiler took twice as much again. No limit on steps covers that. Running the code once at start has not been tried.

**Why no design mends it.** An expression of gauges must be evaluated between the instant and the report's deadline. If it takes *s* steps, *n* agents on a core need *n* times *s*, so for any expression that is served there is an *n* that misses the deadline.
Starting agents at different beats only raises that *n*. An agent could learn *n* only by being late, which is the symptom.
