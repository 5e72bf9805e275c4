# A late report is evidence

This replaces the choice in [lapsed-leases](lapsed-leases.md). Its rules for a change of the lease still hold.

## The problem

On `restless`, where nothing fails and processes only stall for 0.4 or 0.6 s, 92% of answers were within their bound. A source whose report came 0.2 s late was barred for the whole beat, so every sum over it was opened to its declared range.
Overload also fed itself. A report that a busy relay read 15 ms late cost three more datagrams, and the short sum that lacked it was given a new centre, which its return left again.

## The rule

Two things had been one: whether a value is known, and whether a lease held. They are now apart. A digest has a second bitmap, of the sources that are present but late. It travels in the partial with the zone, beside the summaries that it qualifies.
`Certifier` turns a bounded result that has such a member into a widened one, with the reason `source_late`, and changes nothing else. So no client can miss the lapse, which is what ruled out "widen, then upgrade" before: no answer of that beat is ever bounded.

## The steps

These are replays of `restless` with 6,000 sources, seed 11, one run each. None had an offence.

| change | within the bound | reports | sources send | orders |
| --- | --- | --- | --- | --- |
| none (`f152507e`) | 93.95% | 1.62 | 12.29 | 1.80 |
| A late report counts, and a digest waits for it until 525 ms. A stalled relay echoes no time. | 99.05% | 1.59 | 12.24 | 0.60 |
| A missing report is asked for until about 1 s. This run also has the flat data path and [stated covers](covers-and-clocks.md). | 99.90% | 1.57 | 12.29 | 0.57 |

All that the second row lost was two beats at which a cut outlasted the 525 ms, after which nobody asked again.

- **Waiting until 750 ms** would have mended those too, with less code. But the news of a dead server would then come at 750 ms, and tests hold it to 550. It came at 250 ms before, so that is a cost of this change.
- **Asking for longer** would have spent a zone's budget of requests in five rounds. So after a round that nobody answers only eight sources are asked, and half as often once their leases have ended.
- **A stalled relay** used to answer each waiting report with the time. The echo included the wait, so an agent with no clock of its own was then unsure of the time by the whole stall, at that beat and the next. Now the relay first only asks again.
- **Amendments** are followed by a rest of three times what they took, up to 130 ms. A replay charges nothing for computing, and we did not measure this by itself.

## What it uncovered

Seed 7041 of the simulation, with frozen clocks, gave a wrong answer. An agent had stood still across an instant before it first knew the time, and placed the instant before its pause. That could always happen within 200 ms of a beat, and a second of asking made it likely.
A reading now reaches up to the moment from which its agent has known the time (`BusyRelayTest`).

## With real processes

`restless` with 3,000 sources (seed 13) and `--undeclared-clocks`, all on three cores, was within the bound for only **98.4%** of one run, with reports of 1.67 and no offence. Over half of the loss was one beat.
A relay woke 0.7 s after it and had to ask for every report again, and some servers were cut off from then until 1.1 s, when it had stopped asking. A report that must be dated again is now asked for until 1.4 s, and the waits count from the end of a wide spread.
That run has not been repeated since, and none has been made at full size.

A replay of `storm` (6,000 sources, seed 12) settled within 1.24 s of each single fault. With a cut of a tenth of the racks added to its surge and crash, it settled 1.64 s after the cut's end.

## A dead server delays only who needs it

In a living fleet of 60,000, six servers die at each beat. While every digest waited 525 ms for them, so did every answer about the whole fleet, which left under 0.3 s of an age of 0.8 s for all the work.

- **Waiting only in zones that lately had a late report,** or only for two or more servers, was not built. Among 4,000 zones one always qualifies, and the slowest zone sets the age.
- **The wait moved to the answer.** A relay now gives up on a few silent servers when their leases end, at 250 ms, and goes on asking. A coordinator holds an answer until 525 ms only if their absence would make it unusable. A query that tolerates them is answered at once (`BusyRelayTest`).
- **Many servers that are late together** are still awaited by the relay, as are the last of a zone whose reports are still coming. Otherwise a stall would send each of its groups twice.

## A region that is cut off

A coordinator that heard neither the catalog, a peer nor half the fleet gave nothing, so as not to contradict the others. But `reported` of an unconfirmed answer promises nothing of the true value, and contradicts nobody.
It now gives nothing only if it hears no relay at all. With three regions 80 ms apart and real processes, a client in the region had `reported` for 97% of a cut of 70 s, which is all of it after the last bounded answer.
A zone whose owner is in another region stays silent, since no zone can move without the catalog.

## Stalls of a second

Three regions of real processes were stalled for 1 s every 3 to 7 s, for 20 s in each role, at `6a1438a2`. A client's answers stayed 100% usable for one coordinator or all, **97.6%** for both of a zone's relays, and **98.6%** for every member of the catalog. The aim was 99%. Stalls of 0.3 s cost nothing.

## Not built

- **The kernel's time of arrival** would spare a stopped relay its second round of reports. Java 17 needs native code for it.
- **A small reply in place of a second report** would prove the first one's time, and save an agent of series its work. It is one message all the same.
