# A report that is too late does not count

## The problem

A lease that runs out must yield a widened answer, even if a late report would have filled the gap. But a pause of a
quarter of a second in one agent or relay then widens its queries for a whole beat.

## Options

1. **Widen, then upgrade.** The relay holds the late report until the verdict has passed, and the answer is then
   bettered with the same timestamp. The cost of a hiccup falls from 1.8 s to about 0.3 s.
2. **Bar the source for that beat.**

We wrote the first, and took it out before it ran. It keeps the promise only if every client sees the widened answer in
the moment before it is replaced. A slow client is sent only the newest; a client that is changing coordinator misses
it; a coordinator that was paused reads both digests at once. Each needed a patch of its own. The second option needs
none, and is less code.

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
