# Silence makes a link suspect before it drops it

## The problem

Every wait was a constant chosen for 80 ms. A relay waited 700 ms for a first reply that took 935, and its 800 ms limit on silence
dropped 106 healthy links in 80 s. Large far zones swapped relays at every second beat. Each earlier fault had added a rule of its own: doubling
waits, counts of failures, a time for which a relay's complaint stood, a longer wait for a minority, and two limits for letting relays go.

## Options

1. **Longer constants.** A limit that survives 3% loss at 340 ms is about 5 s, and a failover must be over in 4.
2. **One adaptive limit,** as in an accrual detector. It has the same conflict: one silence cannot tell a third loss in a row from a death.
3. **Two limits, and a second source of evidence** (chosen). The short limit only makes a link *suspect*.

| a suspicion | is acted on when | the action |
| --- | --- | --- |
| a coordinator's, of a peer | half of the other coordinators share it, or it has lasted as long again | eviction |
| a relay's, of its owner | another coordinator answers it meanwhile, nobody had the zone's digest, and the owner is running | adoption |
| any | the silence has lasted 3 s and six round trips | the link is dialled again |

A relay no longer has to notice that its owner has died, since the successor tells it. That is what lets it wait so long.

All the waits are in `LivenessTimes`, as a fixed part plus a number of round trips. They use the least recent round trip and not a smoothed one, so
that a peer that has just been paused does not earn a longer wait.

## Remedies back off

One `Backoff` (3 s, doubling to 3 minutes) spaces the adoptions of a zone, the swaps of its relays, and the return of zones to a
coordinator that keeps being evicted. A relay is swapped only when its digest is 0.3 s and four round trips past the beat's close.

## Numbers

`FarRegionsTest` runs four sites at up to 340 ms. In 300 s with 3% loss no link is dialled again and no session begins. A power failure at each of six points of
the beat is over within 4 s, with no widened answer in the next ten beats. Two relays that both hear nothing are swapped at most 6 times in 100 s.

    mvn -Dquick -pl testing/simulation -am test -Dtest=FarRegionsTest -Dsurefire.failIfNoSpecifiedTests=false

## What it costs

- If only the path between two coordinators fails, or most coordinators fail at once, there is no second opinion, and the eviction takes 1.4 s and four round trips. It took 0.7 or 1.2 s.
- A relay whose first coordinator accepts the connection and says nothing waits 1.65 s before it also tries another. It waited 0.7 s.
