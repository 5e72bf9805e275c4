# A new server counts at once, by marks that old agents ignore

**The problem.** A new server was missing from a `[5m]` rate for five minutes, and even from windows over metrics that it lacked, since an agent cannot tell a first start from a restart with an empty disk.
In a fleet that scales up under load, that blinds an alert just when it matters.

## Who is new

| option | result |
| --- | --- |
| An agent with no checkpoint is new. | A restarted library agent would then shrink a rate in a bounded answer. |
| Agents always report partial values, and coordinators judge by the roster. | A value cannot be taken out of a zone's sum again. |
| The catalog stores when each id enrolled. | It changes what is stored, for one bit that the relay already has. |
| A new field at the end of `Order`. | Written first. Older agents refuse trailing bytes, so one that was retiring would never have heard that it could go. |
| **Bit 32 of the order's id says that the roster lacks the source.** | Older agents repeat the id unread. If the agent misses every such order, it is only missing for one window, as before. |

## The value

A wrapper keeps one summary of all of each series' samples until the real window has filled, and then drops it. The windows themselves did not change.
Rates follow Prometheus 3's extrapolation, so a young server's rate is its rise over the whole window, and is too low on purpose.
Holding both "no extrapolation" and "half a step" would have needed no first value, but is 5% wide after ten samples.

The fuzzer's Prometheus is of version 2, which extends a counter further if its first value is between 0.5 and 1.1 steps. With such counters 81 of 3,500 answers differed, so its early histories now avoid them.
That stretch follows our reading of version 3, and has not been run against it.

With 20 real daemons 75 s into a `[5m]` window, the rate was 505 to 524. Prometheus, which began to read the pages some seconds earlier, had 574 (`testing/prometheus/deploy.py`, one run).

## The count

`partial` is one more ordinary term, so relays, digests and partials know nothing of it. Its selector has a test that every series fails, which a new agent replaces by "while partial".
An old agent therefore counts 0, which is right.

The first version of that term had only the selector. A restarted server then reported to it while missing from the rate, and an answer has no `reported` while its terms lack different members.
So the term also holds the rate's own expression, made empty.

## Until when

| option | cost |
| --- | --- |
| Agents report the time, and digests carry it. | bytes for each missing member of each term, in three formats |
| A further term. | a third or more on top of the terms of every query with a window |
| **A coordinator notes when a member was first missed, and adds the window.** | none on the wire. It is an upper bound, and a loose one for a new query over recorded samples, or after a coordinator's restart |
