# A report that is too late does not count

*Replaced in part: [a late report is now evidence](late-is-not-lost.md), and its answers stay widened.*

## The problem

A lease that runs out must yield a widened answer, even if a late report would have filled the gap. But a pause of a
quarter of a second in one agent or relay then widens its queries for a whole beat.

## Options

1. **Widen, then upgrade.** The relay holds the late report until the deadline has passed, and the answer is then improved, with the same timestamp. The cost of a short pause falls from 1.8 s to about 0.3 s.
2. **Bar the source for that beat.**

We wrote the first, and took it out before it ran. It keeps the promise only if every client sees the widened answer in
the moment before it is replaced. A slow client is sent only the newest; a client that is changing coordinator misses
it; a coordinator that was paused reads both digests at once. Each needed a patch of its own. The second option needs
none, and is less code.

## A rule that trusted the coordinators

Barring a source for one beat shows the lapse only if each coordinator answers that beat. Two seeds in 100,000 found one that
did not. In seed 12528 the lease went from 2 s to 2.5 s, which moves the beats, while a relay was paused:

1. The relay woke, and barred a late report for 25.2 s, a beat of the old lease, which no coordinator answered any longer.
2. A coordinator that was behind with the catalog had opened 23.8 s, a beat of the new lease, because a peer had. It took it for an
   extra instant, which has no deadline.
3. The source then counted for 26.1 s, and that coordinator went from one bounded answer to the next.

Our first fix (63658e4) was a special case for a changed lease, and we wrongly took two seeds with one symptom to have one cause.
The rule now has a second half that assumes nothing of anyone: **after a lapse a source does not count until every answer from
before it has expired.** While the lease is unchanged that is free, since they expire at 3 s and the next beat is at 3.6 s. It can cost one
more beat for a source that was polled between beats, and then was silent for between 2 and 3 s. The coordinator's mistake in step 2 is
mended too.

That still left a relay that has just taken over, which does not know when the silence began. A hundred thousand seeds passed, and a
review then found such a case by reading: an answer between beats, every coordinator paused across the next beat, and a change of relay. What
made it possible is that such an answer outlived the *second* beat after it. So **an answer between beats now expires with its beat's**. A source that
misses a whole beat then always leaves a gap, even for a client that was changing coordinator, and nobody has to remember anything. Such an answer is
still current for at least 1.2 s. A coordinator also answers a beat that it slept through, for the one case in which the lease changes as well.

## One rule for a change of the lease

All of that left a gap when the lease and the relay both changed: the new relay knew neither when the silence began nor that the beats had
moved. `LeaseChangeTest` shows it. The cause of every case above was the same: an answer of the new beats could follow an answer of the old
without a break. So now **no answer is given after a change of the lease until every earlier one has expired** (`LeaseChange`). The relay's
second half and its case for a changed lease are gone, and it keeps two numbers for a source.

We considered, and did not build:

- Telling relays of the change. It would cost nothing unless a relay were replaced, but keeps a second rule in every lease.
- Counting the wait from the change's stamp. A stalled catalog commits it later, and answers under the old lease go on meanwhile.
- A timer in each coordinator alone. One that has just started cannot tell how old the change is.

So the catalog holds the change until a coordinator that has seen it for long enough completes it. The price is a pause of 3 s in answers
when the default lease is changed, and of 61 s when the longest is.

## The length of the beat

The beat is the lease less 200 ms. That gap is all the time there is to ask again for a lost report, and a fleet-wide
query needs every one of 60,000. With 1% loss each way, one try in 50 fails, so 600 lost reports need four tries to be
all in at 99% of beats. The first try waits for the 50 ms over which reports are spread, and tries are 25 ms apart.

| beat | sources' floor | tries that fit | chance that all 60,000 are in, at 1% loss |
| --- | --- | --- | --- |
| 1.9 s | 10.5% | 2 | 79% |
| 1.85 s | 10.8% | 4 | 99.99% |
| 1.8 s | 11.1% | 6 | all but certain |

This table is arithmetic, not measurement. 1.85 s would do on paper, but it leaves 85 ms for a garbage collection or a
busy host where 1.8 s leaves 135, and gains 0.3 points. A longer lease is the better way to lower the floor.
