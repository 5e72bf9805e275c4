# Damage stays local

## The problem

A review used one relay's valid certificate to make `sum(m)` bounded at -3.6e16, and then to stop all three coordinators
in 4 s. A sample's filter travels as distances from its reading. The distances could wrap around, so an enormous reading
came with a small filter, and only the filter was checked. A sum then overflowed and threw, the process stopped, and
failover took the zone to the next coordinator. The review also found that one agent which kept changing its labels
halved its neighbours' answers between beats.

## What we found

We then read every handler of a frame or a datagram, and asked what it keeps and whom it can delay. The counts are of
bounded answers to a bystander's `every 450ms` query over ten beats, of 40, in the simulation.

| a valid credential is used to | before | now | by |
| --- | --- | --- | --- |
| change one agent's labels at each beat | 31 | 40 | instants between beats are served from the next roster's session |
| leave and join at every other beat | 28 | 40 | the same |
| reconnect every 100 ms and send no digest | 30, for another zone of that coordinator | 40 | a zone is waited for once an instant |
| say hello and never report, while a neighbour loses packets | some not bounded | 40 | each source has a share of the relay's requests |
| raise 100 alarms with each report | 1,004 passed on | under 30 | each source has a budget, and each zone |
| send digests of made-up instants | each opened a round at every coordinator, of 128 allowed | none | only a beat or a poll opens one |
| report for the earliest possible instant | the relay's beat overflowed, and it digested again | ignored | a check before the arithmetic |
| send rules, addresses and requests to enrol without end | rules were kept for ever | memory within 5% over 20 beats, once its 40,000 addresses are full | rules are cut to the metrics, and dropped with their source |
| relabel with long labels | 72 MiB into the log at once | 32 MiB | a budget in bytes as well as in commands |
| send huge frames, or very many | 64 MiB and 64 million elements each, at any rate | the link is broken | a quota for each zone, charged before a frame is buffered |

    mvn -pl testing/simulation,coordinator/server -am test -Dsurefire.failIfNoSpecifiedTests=false \
        -Dtest='Hostile*,RelayQuotaTest,ContainedFailureTest,RosterRequestFloodTest'

## Containing what validation misses

Stopping on an exception is right when state may be damaged, so we catch only where the damaged state can be thrown away.

| work | what is given up | why no answer can be wrong |
| --- | --- | --- |
| a relay's frame | the link, the session, and the zone's evidence for that instant if it was half taken in | a new session starts from nothing |
| summarising a term | its members count as missing, with `internal_error` | missing members are never bounded |
| answering a query | it is `unavailable` at that instant | it has no interval |
| a piece of a plan, a probe, a notice | that piece | answers depend on evidence alone |

Catching would hide bugs from the simulation and the fuzzers. So the coordinator tells a `FailureListener`: a server's
logs each failure once, and the simulation's throws it.

## Options for the agent that changes its labels

A zone's session turns to the next beat's roster at the deadline, and a session could serve only its own roster. So any
change to a zone, honest or not, cost it the instants between the deadline and the next beat. These were weighed by
argument, and only the last was built.

- **Limit how often a source may change.** Each change that is allowed still costs the answers, and the source counts
  under old labels for longer.
- **Keep the session if only labels changed.** An agent can leave and join instead, which moves positions.
- **Turn the session just before the beat.** On a 340 ms link, it would be late for the beat itself.
- **Translate positions by id.** Evidence is about a source and an instant, and does not depend on the roster's version.
  A source that the new session lacks is missing, which affects only the queries that include it.

## Wrong guesses

- **That made-up instants would crowd out a bystander at once.** With one flood a beat, the bystander's own expiring
  rounds freed enough places. The test therefore counts the rounds that were opened.
- **That the quota should measure time.** Time is what is scarce, but a pause of the process would be charged to
  whichever honest zone was being read. Bytes are charged, with a least charge for a frame and for a link.

## Not done

Coordinators trust each other, so a peer's frames have no quota. An exception in a relay then still stopped its process, and
with it a coordinator that had one built in. The relay is now restarted instead. A relay's quota was not measured against a full-size cluster.
