# Placing zones by distance, and failing over on open links

## The problem

Zones were dealt out by load alone, and a relay had one link. When that failed it searched: dial, handshake, hello, redirect, and
the same again, followed by the whole roster. On the full-size `planet` workload the two killed coordinators took 11 and 24.5 s
to recover from, the cut region 8.1 s, and 75.5% was bounded away from faults. With coordinators in three regions, one zone changed owner 18 times after a cut.

## The design

- **The catalog names a successor** for each zone, and relays hold a link to it. An eviction is still one command. The successor
  knows which relay is active and which roster it holds, so its first frame is a `ShortAssignment` with a poll behind it.
- **One cost chooses owners and successors:** the measured round trip, plus 60 ms for each fair share of load. A move must
  gain 10 ms. Each such move lowers one sum over the whole placement, so moves end and cannot form a cycle. The catalog checks the gain
  when it applies a move, so that also holds when several coordinators move zones at once.
- **Zones are taken, not given.** The target of a planned move proposes it, after the active relay has shown it a working link.
- **Only zones that could gain are measured.** A zone whose owner and successor are both within 10 ms dials nobody else.

## Options

Replays of `planet` with 6,000 sources, seed 1, one run each. Each row changes one line of the chosen design. So small a fleet sends
far more, as a share of streaming, than a full one.

| | age p50 | calm bounded | first kill: recovered, dependent bounded | coordinator messages |
| --- | --- | --- | --- | --- |
| **60 ms a share** (chosen) | 0.215 s | 99.93% | 0.48 s, 100% | 1.51% |
| load alone: every distance recorded as 0 | 0.248 s | 99.83% | 0.46 s, 99.8% | 1.95% |
| 10 ms a share | 0.215 s | 99.94% | 0.48 s, 100% | 1.49% |
| 240 ms a share | 0.215 s | 99.93% | 0.55 s, 100% | 1.62% |
| no link to the successor, and the roster sent again | 0.215 s | 99.94% | 1.84 s, 96.7% | 1.46% |

    ./leeway replay --workload planet-6k --clock-error 1ms

The weight of load hardly matters here, since a replay's coordinators take no time to work. We chose 60 because with it the 10 ms
tolerance is a sixth of a share, close to the 15% that balancing allowed before, and because it keeps a fleet that is near one coordinator from
all going to it. The open link saves 1.4 s of a failover, and costs about 0.05 points of messages.

Considered, and not built:

- **A link to every coordinator.** No route and no measuring, but 136,000 connections for a million sources on 16 coordinators.
- **Digests to the successor at every beat,** so that its first would be small. That doubles the reports into coordinators, which are at
  2.9% of a budget of 3.5%. So a first digest still has every source's sample, about 45 bytes each with three metrics. The relay's filter rules
  are [no longer sent](planet-traffic.md).
- **Starting a planned move's session from the previous beat's reports.** The first real digest would then be small, but if the plan
  of pools arrived after it, sums would be too wide and need a probe. A full digest is exact.

With real processes, the full-size workload (seed 1, a busy machine, no offence) went from the figures above to 4.1 and 1.7 s for the kills,
3.0 s for the cut, 99.6% of its independent queries and 95.8% in the calm. That was this change alone, with every beat still closed at 550 ms. On one
network, a replay of `kestrel` with 6,000 sources pays for the second link with 0.54% of messages in place of 0.51%.

## Wrong guesses

- **That taking zones made it needless to avoid anybody.** It covers planned moves. But an eviction gives a zone to its successor unseen,
  and the audit's check that an unreachable owner inherits nothing made us see that. Relays now report a successor that they cannot reach, and the
  owner has it replaced. Before, one zone's complaint barred a coordinator from *all* zones for five minutes. In our first full-size run three zones were adopted
  during the rush of enrolment, which would have barred three of the four coordinators.
- **That each zone's own report was enough.** It takes up to 20 s, and in that time the audit saw failovers give zones to a coordinator that no relay could reach.
  Now an eviction passes over a coordinator that *any* zone has found out of reach in the last 30 s, if there is another choice (`PlacementTest`).
  The cost, not measured: a zone that could have reached its successor must open new links, perhaps to a farther coordinator.
- **That planned moves needed no such rule,** since they test the link first. The audit saw an owner lose one zone and take another 6 s later, while its
  fault was still there. No answer suffered, but a coordinator whose network is failing is a poor place for more. Planned moves now wait out the same 30 s.
- **That a complaint and a silent zone always mean a broken path.** On a starved machine, relays found running coordinators unreachable during enrolment, and their
  zones then avoided the nearest one. While a coordinator may only be busy, a complaint must now stand for two beats.
- **That any relay's complaint should start an adoption.** If only the active relay is cut off, the other can take over and the zone need not move.

## What is left

- A successor that has just become unreachable is replaced only after up to 20 s, since a link in reserve has one heartbeat in 10 s.
- Zones are first placed before they are measured, so a new global fleet moves most of them once, in about 20 s.
- A distance that was measured in a rush can stand for ten minutes.
