# Bug 1665: standing queries were widened while clients asked questions

**Open.** A burst of hundreds of new questions can widen standing queries for a beat or two. When repeated, with 40 agents in one process, the reason was `source_late` and no member was missing. Register what you ask often as a query.

Found by [the check of the flat path](../check-of-the-flat-path.md), in two beats of 17.

**How it shows.** It was repeated with three coordinators, two relays and 40 agents in one process, on three cores of a busy machine. In each burst 150 clients asked ever new questions of series, beside five standing queries.

| agents | burst | bursts | with a widened beat |
| --- | --- | --- | --- |
| 40, on the same cores as all else | 20 s, 812 to 1,268 questions | 3 | 1 |
| 40, with the relays on a core apart | 20 s, 729 to 1,335 | 6 | 1 |
| the same, in a new cluster each time | 10 s, about 300 | 2 | 0 |
| 2, likewise | 10 s, about 300 | 2 | 0 |

Each time it was one beat, within four seconds of the burst's start, and all five queries had `source_late`. It did not show with no questions, or when 20 questions were asked 9,015 times.

**Cause.** Reports came after their leases, which leave them 0.2 s. It happened with the coordinators and clients on other cores too, so the delay is probably at agents or relays, as they take up the new expressions.
That would be [bug 977](bug-977-burst-of-costly-queries.md), but the runs with two agents are too few to show that it needs shared cores.

**What is left to try.** Evaluate a new question only after a report has gone. That cannot serve a question of gauges, whose value is that of the report's instant.
[Bug 2200](bug-2200-questions-of-gauges-delay-queries.md), and the probes of [bug 1642](bug-1642-token-crowds-out-others.md), were two other ways in which questions could widen a query. Both were mended before these runs.

**An attempt.** A budget that a process's agents share was tried for bug 977, with standing queries. It left some beats late and held up new expressions for longer than a question waits, so it was not tried with questions.

**Test.** `ReportingThreadTest.fortyAgentsOnOneCoreMeetABurstOfQuestionsWithinAReportsDeadline` shows the suspected cause, and not the widened answer.
