# Bug 5351: a slew ended readings before their instant

Found by a review of admitted faults, and shown by an independent test of agents and relays. A host with a relay and a server, 100 ms from its coordinator, was slewed forwards at chronyd's default 83,333 ppm. Seven of 23 bounded answers were 23 to 37 ms too early. In the simulation it showed at round trips of 0 to 100 ms.

**Cause.** `TimeProofs` proved only that readings began before the instant. That they ended after it rested on 200 ppm, and an agent that gains with its relay passes the relay's check.

**Fix.** The owner sends a heartbeat at each beat, whose arrival proves that the beat has passed. A digest says whether any such frame proves that in time for its readings, on a clock that may gain a twelfth. If none does, the owner compares the relay's stamp with its quickest of the last minute (`StampLeads`). A delay can only make a stamp later, so one that is over 5 ms earlier shows a gain, and the digest never counts.

| considered | why not |
| --- | --- |
| End each reading only after a message that the owner sent since the instant. | It is the only whole proof, and takes a datagram to every agent at every beat. |
| Age the relay's earliest time at chronyd's rate. | It falls 23 ms between heartbeats. One late heartbeat would have a whole zone's reports dated again, just when its owner is busy. |
| Go by the stamps alone. | Each path that became faster would cost its zone a beat. |

**Failed attempts.** The first version took the relay's time at a report's arrival. An agent that was dated again still went by a time that the relay had since corrected, so the agent's own dating counts too. The stamps were first kept for each session. The silent zone then turned to its other relay, which was slewed too and had no past. They are now kept for each link, standbys' heartbeats included.

**Cost.** A zone is silent while its relay gains over about 3,000 ppm, at those beats that no heartbeat proves. It also loses a beat if its stamp is the quickest in a minute by 5 ms while that beat's heartbeat is late.
One replay each of `--planet --sources 1500 --queries 200 --seconds 120 --seed 4401`, with `--clock-error 1ms`, had 99.79% of answers bounded both before and after. The 99th percentile of their age went from 0.214 to 0.229 s, with other changes in between too.

**Test.** `WrongRateTest.aSlewOfARelaysHostGivesNoEarlierValue`.

## What is left: bug 6300

A gain of a few milliseconds looks like jitter, and a larger one can hide in a delay that begins with it. Readings could cover as long after the instant as they do before it, but [that cost noisy data a quarter of its bounded answers](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms) the first time. The 15 ms before the instant are now the chief cause of answers that are too wide in a calm fleet of series. An agent could see a slew by itself against `CLOCK_MONOTONIC_RAW`, which Java 17 cannot read without native code. `SmallLagTest.aShortSlewForwardsGivesNoEarlierValue` is expected to fail.
