# Planned absence, automatic retirement and the inventory

The rules are in [docs/membership.md](../docs/membership.md). These choices were made by argument and checked in the
simulation. None was a matter of measured cost, so there are no figures for the options that were rejected.

## The problem

- A reboot for a deploy widened every query over that server, exactly as a crash does. The only way out was to retire it.
- `retire_after` had no limit. With its relay still heard, most of a site could be retired, and the sum was then `bounded` and low.
- A server that never enrolled was in no sum, and nothing said so.

## Maintenance

**What membership means.** A source in maintenance is not a member. The other option was a missing member that is excused.
That breaks the rule that a silent member makes an answer `widened`, and `tolerate` already offers it.

The source stays in its zone, and terms leave it out. Had it left the roster, it would have had to enrol again, and one that
never came back would have been forgotten.

**How it ends.** All coordinators must agree at each beat, and the catalog may be down at the end.

| option | why not |
| --- | --- |
| A coordinator writes the end when the time has come. | After an outage, answers are bounded without the source until that write counts. |
| The roster for an instant is calculated from the windows, with no write. | Rosters would need versions that are not places in the log, and each change would have to be applied to every future roster. All of that is trusted code. |
| **Chosen:** the end is written a beat ahead, and a roster *expires* at its first end. | |

`Certifier` does not confirm an expired roster, which is one condition. No answer has relied on it, so a late write may count
from the stated beat. The cost: after an outage, every query may be `catalog_unconfirmed` for one more beat.

**Who may.** Hiding servers lowers sums, so a `write` token, which hundreds of clients hold, may not. The role `deploy` may,
within shares that the catalog enforces over all such tokens together. The shares are a judgement, and are not yet settings.

## Automatic retirement

A rate limit was rejected: at 1% an hour, a weekend's partition takes half a zone. So the catalog keeps the ids that it has
taken, and only their return or an operator frees the allowance.

Letting a new enrolment in the zone free one was rejected too, although it would suit autoscaling. A rolling restart with
`retire_on_stop` looks like new enrolments, and would let a partition through a little at a time.

When more are due than fit, none goes. Retiring 5% of a zone of which 30% is cut off would mend no answer.

## The inventory

**Whose labels.** If the inventory's labels won, or filled in the agent's, a broken inventory could move the whole fleet out
of its queries, and those sums would be `bounded`. So it can only add missing members, and take away those that it added.
The cost is that labels must be in the agents' configs too. A load warns where the two differ.

**Which zone.** Discovery files do not know zones, and a zone may hold several sites. Expected sources are kept in zones of
their own with no relay, so relays are unchanged and no answer waits for them. Enrolment moves one in a single roster version.

**Who fetches.** The command line does. Coordinators have no leader to do it, and should not fetch URLs that a client names.

## A server was missing at the beat at which its window ended

[The audit](audit-series-and-attacks.md#findings) saw two running servers `source_silent` at that beat, and no others of their zones.

**The first guess was wrong:** that the new roster reached the relay late. That would lose whole zones, and in the simulation a window's
end widens nothing with 400 ms to the relays and 800 ms to the catalog and back.

**The cause.** The two were also missing at the instants 0.9 s and 1.6 s after the beat, which is how a lapsed lease shows. The
agents' processes were stalling for up to 0.16 s at a time, and the beat's answers were about 0.5 s late. The record has no arrival times, so that
the reports missed the lease's 0.2 s of grace is an inference. Queries with `every 900ms` had polled all the other servers, which renewed
their leases. Nothing polled the two in maintenance. In the simulation, a pause of 0.3 s then gives the same answers as the audit had.

| option | why not |
| --- | --- |
| Change nothing: the lease did run out. | Without the window, the same delay would have cost no answer. |
| Excuse the lapse of a source that was not a member at the last beat. | Relays would have to know of maintenance, and it is an exception to a safety rule in trusted code. |
| Poll every source in maintenance. | Most of them are rebooting, and a poll's digest waits for a source that has just died. |
| **Chosen:** a zone's polls also ask for the sources that count again at the next beat (`Round`). | |

Other changes of the roster need nothing: a server that enrols or changes its labels had no place in the polls to lose.
A report that is over 0.2 s late still ends a lease that no poll has renewed. That includes a zone that is not polled because all
of a frequent query's members there are in maintenance, and a window that is ended early after the last poll. `AbsenceTest` has the cases.

## Checks

`MaintenanceEnds`, `RetirementLimits`, `ExpectedSources` and `Membership` check these claims, each with a planted bug in
`PlantedBugsTest`. `Deploys` makes the changes in half of all trials: `./leeway simulate --seeds 300`.

## What a review found

**A deploy token could stop the cluster for good.** A selector is stored in its normal spelling, which can be longer than the
parser accepts. Every coordinator would then have halted on that log entry, and again at each restart. Storing the text as it
was given would mend this one command. Instead `CatalogReplica` reads back every write before it proposes it.

**A small write can be costly to apply.** With 600 zones of 100 sources, on a busy machine, a selector that matches everything
took 52 ms although the window was refused, and a window with a source in each zone took 43 ms. One log entry holds up to 500
writes. Windows of several sources are now started one at a time. One of a single source takes 1 ms and is not queued, since
with a far catalog a queue would allow only three a second.

**The empty roster is a constant that all threads share,** so it must cache nothing. It cached which zones lack a metric, and
that halted 2 of 16 test runs with several coordinators in one process.
