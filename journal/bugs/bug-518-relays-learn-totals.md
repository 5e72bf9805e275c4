# Bug 518: a relay is sent the answers of queries that include its zone

Found by the review of security that examined bbc28c73.

It is now stated in [the threat model](../../SECURITY.md), since filters that coordinators size from the result are the design that was asked for.

**How it shows.** Zone b's relay is sent the exact total of `sum(m)`, nearly all of which is zone a's. `RelayLearnsTest` shows it.

**Cause.** A plan's `Target` has a sum's total or a max's level, from which the relay sizes its sources' filters.

**Why dropping the field is no fix.** A sum's relay needs only the bound and its ratio to the total, but the total is their quotient. Even the bound alone is the total times a percentage that is easy to guess,
and so are the slacks of the rules. A member can stay silent under a max only if it is told a level that the max is above. Filters that told nothing would have to be sized from the zone's own values, which is another design of allocation.

**Why rounding is no fix.** A relay chooses its own zone's values. It can raise them until a rounded number in its plan changes, and so find the others' total to any precision. Only plans that do not depend on other zones at all tell it nothing.

**An attempt.** A review gave every subject an exact rule and no target, and replayed the built-in workload with 3,000 sources for 90 s. Every answer was bounded, and reports fell from 2.9% of streaming to 2.1%.
But that was because nothing was sent between beats: the 3,601 notices became none, and there were no estimates. That breaks other promises, so it was not kept. Probes would also still have named other zones' leaders.

**What is left to try.** Size each zone's targets and rules from its own values alone, as if it were the whole query. Nothing shows that this must pass 10% of streaming, though noisy workloads are at that limit already.

**The budget does not rule a fix out.** The attempt above shows that a zone which is told nothing can still send enough for every answer, at 2.1% of streaming. A zone's own max is never above the query's, so rules that were sized from it would give every notice that is due, and more.
What stands in the way is the work: targets, slacks, probes and the windows of histograms all carry other zones' values, and to change only the targets would pass the test and leave the leak.
