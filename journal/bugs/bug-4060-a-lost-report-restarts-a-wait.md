# Bug 4060: one lost report of the server at fault started a wait again

**How it showed.** In [one overloaded run of 60,000 servers](../sixty-thousand-with-paced-puts.md#what-is-worse-or-still-wrong), a group of `max(...) by (region) > 0.8 for 30s` was clear, though it was bounded at 0.885 with nobody missing.
The run's records were not kept, so its cause was found by reading, and is the likeliest one and not a proven one.

**Cause.** Only a beat that this coordinator itself found to fail can make such an alert clear. A replay, a row and a handover can only make it unknown. A failure over all members would need a wrong interval, and the judge found none.
That leaves a failure within the tolerance, which was five servers: the one at fault was unheard at a beat, and the rest were well. An open page allows for that, but a running wait did not. It started again, and the alert was clear for 30 s.

The judge allows such a `clear` if it has the answer of that beat. But each evaluation counts in a wait, even one that no client gets because it has expired or a later beat has overtaken it, and that run had 14,251 expired answers.

The simulation showed that this is worse than a late page. **If the server at fault lost every fifth report, a tolerant `max`, `sum` or `count` with `for 27s` never paged.** A server that is short of memory is just the one to lose reports.

| option | why not, or why |
| --- | --- |
| Have the judge allow any failure that a tolerance could have found. | It would pass the lost page. |
| Pause the wait at such a beat. | A dip of the unheard server would be left out, so spikes could add up to a page. |
| **Ask its agent about the beat, and go on only if the condition held.** | The replay exists already, and a page still needs every beat. The alert is unknown meanwhile. |

**Mend.** The last, as the verdict `OVERLOOKED`. It needs the condition to hold with the last reports of the servers that have gone unheard since it last held. So a server that died at fault long ago does not make others' dips unknown.
A server that says it has no sample still starts the wait again, as its stale series would in Prometheus.

**What the judge may still find.** A wait can begin after a tolerated failure that its client was never told of, if the server at fault was unheard at its very first beat, or its last report had yet to arrive. That delays a page by a beat, or by one wait.
The judge was left as it is.

**Tests.** The three of `AggregateWaitsAcrossGapsTest` that have `AtFault` in their names.

**Tried independently.** On real processes, 12 groups of four servers ran under four rules with `for 18s tolerate 1 missing`, for 60 beats, and for 90 more while the coordinators were killed and paused.
Reports were dropped by script and at random, with dips inside the lost beats, restarts of agents, and faults that moved between servers. No answer fired across a dip, or early. A server at fault that lost every fifth report paged one beat late, and one that lost two in four paged three beats late.

Two things are true but unhelpful. Once the page is open, each lost report starts the wait again, so such a group is answered as `unknown` while its page stays. And a dip that only a replay has found leaves the group `unknown`, and not clear.

No bug is planted for it. With the verdict replaced by `HELD` or by `FAILED`, neither `TrueWaits` nor eight seeds found anything, since no seeded wait is long enough to be replayed. The three tests above stand alone.
