# OTLP accepts only what it can be sure of

**The problem.** The input took deltas, collections in parts, and any number of processes behind one connection. It then had to guess what a silence meant, from each
metric's cadence, its start times and its totals. Each guess had been patched several times, and five known issues remained (305, 310, 1044, 1260 and 1311).
Its defaults did not fit the SDKs' either. They push once a minute and `max_silence` was 10 s, so after an agent's restart a sum of 1,010 was bounded at 10 (1425).

**The choice.** A sender is one process, on one connection, that sends whole cumulative collections. A collection is then what a page is: one sample of all its series.
There is one feed for each sender, where there was one for each of its metrics. Anything else is refused, in a partial success that says what to set.

| option | why not |
| --- | --- |
| Go on patching. | A lost delta and an idle one are the same bytes, so no rule tells them apart. |
| Keep deltas for senders whose start times join up. | SDKs leave an idle series out, so start times do not join up in plain use. One variable makes every SDK cumulative. |
| Admit only the `User-Agent`s of known SDKs. | It would refuse every small sender that somebody wrote. So the list is of intermediaries, and one that does not name itself is an assumption. |
| Learn each sender's period, and let its values stand for two of them. | That is another guess, and an SDK's flush at its start breaks it. A closed connection says at once that a process has ended. |
| Await a series that is left out for `max_silence`, as before. | At 70 s, that is two collections for each series that ends. A split shows by the next request, so one is enough. |

**What each change gains.**

| change | gain |
| --- | --- |
| `max_silence` of 70 s | The SDKs work as they come, and 1425 is mended. It costs 70 s of unknown series after each start, which `metrics` narrows. |
| A server that reports closed connections (HttpCore's, for the JDK's) | A dead process's gauge is unknown at the next sample, and not after 70 s. It mends 1311. |
| One feed for each sender | A counter that is made at its first error has a window at once. Before, it was unknown for that window. |
| A collection is dated from its stamp to its arrival | A step of any clock widens a rate and never falsifies it (1260). The detector of the host's steps is gone. |
| Refusing deltas and parts | It mends 310 and 1044, and deletes `Cadence`, `Arrivals`, `MetricStream` and the pause detector. |
| Refusing intermediaries without `unique_resources` | It mends 305 for a Collector or a proxy that names itself. |

The package went from 2,414 lines to only 2,218. About 950 lines of guesses went, and the server, the replies and the refusals are new.

**Real SDKs.** `testing/otlp/real_sdks.py` ran once, on a busy machine, with the SDK for Java 1.66.0 and that for Node 0.223.3, both at 60 s. No bounded answer was wrong.

| after | gauges bounded | `[2m]` rates and medians bounded | the widest in the next 130 s |
| --- | --- | --- | --- |
| the start | 73 s | 185 s | 0.24% |
| the agent was killed and started again | 73 s | 158 s | 0.11% |

**Wrong guesses.**

- Closed connections were expected to replace the rule that a job's new process puts the others in doubt. Four tests of rollbacks then gave 200 for 100, as they would behind a Collector. The rule stayed, in a form that can only make more unknown.
  Behind a Collector, a process without start times that returns in time for its next push is still counted beside its stand-in for `max_silence`. The promise of unique resources therefore has to cover restarts.
- A change of connection was first doubted for `max_silence`. Seed 51 of `ExactReferenceTest` had a twin stand in for a process that was only silent. An old connection that is still open is now awaited as any silent sender is.
- That test's sender split half of its collections, and half of its histories were of deltas. With those refused it knew 31% of its readings, and must know 40%. It now splits one collection in 25, has no deltas, and knows 55%.

## What was left of 305, 310 and 1311

Each had a case without the sign that mended it.

| case | outcome |
| --- | --- |
| 1311, by a proxy that does not name itself | Mended. The stand-in is a second resource on the connection, so that is nobody's own, and it is refused as any proxy's is. |
| 1311, with `unique_resources` | Mended. A process without start times that is first heard after a newcomer puts the newcomer in doubt. That costs such senders one more period at each start. The doubt is not passed back again, or two healthy processes would never be known: a second return with a used id breaks the promise. |
| 305 | Narrowed, by the same rule and by more headers. What is left is byte for byte a healthy process. |
| 310 | Beyond any design: until the late part comes, a healthy sender has sent the same. |

**Holding back a collection whose series have changed,** until the next or for 10 s, was built for 310 (560bf9cb). The collection that stands meanwhile lacks the new series too, so no answer became truer,
and a first error showed as a rate of 0 for a period longer. Making the sender unknown instead would leave one that gains a series at each push never known. Neither helps if the first part has just the old series.

## A sender that has split once

Seed 91054 of `ExactReferenceTest` showed a gauge without one of its series. Its sender had split three collections, had been refused for `max_silence` after each, and was then believed again.
It lost one second part and was late with the next, so two collections lacked the series. That was a wrong answer, and no healthy sender sends the same, since the agent had seen the earlier parts.

| rule | what it covers | what it costs |
| --- | --- | --- |
| A lost series is awaited for 10 s after the second collection that lacks it. | A lost part and then a late one, even from a sender that never split before. | 10 s more of doubt for a metric that loses a series. |
| If it comes back meanwhile, its metric's windows start again. | Seed 91103, where an offset later read the collection that had lost its second part. | The windows of a metric whose series flaps. |
| A sender that has surely split twice on a connection is refused until it closes that. | Every later split, even one whose late part has only new series. | Nothing for an SDK. New settings need a restart, which closes the connection. |

Refusing for good after the first split was tried (a6cfabf00). A sender that splits one collection in 25 was then known so seldom that the test's honest senders fell to 39.5% of readings known, below its 40%.
Two requests that only have no series in common are no sure split, because a healthy sender whose one gauge changes its label sends those.

**Refusing for good is the rule after all.** Each milder rule left a history that was shown in part: the last was a split, a larger whole request, and a split at another size (1511).
A new connection or a long silence is no proof of new settings, so the resource stays refused until the agent restarts, unless `whole_collections` is promised. A part that arrives after the next collection now counts as a split too.
The floor of 40% had been measuring how often a splitter is believed. The test now plays each history with and without its splits, demands the truth of both, and holds the floor over the second.
