# Writes whose acknowledgement waits

## The problem

A region that is cut off cannot learn of a write. If it goes on answering, it may call an answer bounded by a query that a client has been told is replaced.
So either its answers stop, as they did, or the acknowledgement waits. The loss of a single host must never make it wait.

## The options

| before a write is acknowledged | why, or why not |
| --- | --- |
| nothing, and answers name the old revision | It is not honest once a tighter bound is acknowledged. |
| a lease that each coordinator holds runs out | A region needs hours, so every dead coordinator would block writes for hours. |
| every coordinator has applied it | One dead coordinator would block every write. |
| every coordinator has applied it, or a relay that the region must ask requires it | **Built.** [The argument](../docs/internals/soundness.md#the-argument) has the rules, and [the manual](../docs/api.md#pending-writes) what users see. |

## What was made simpler than planned

| planned | built | why |
| --- | --- | --- |
| A zone's witnesses are its known relays, less one that its owner has recorded as lost. | They are its pair, and only if it has pins. | A lone witness on a coordinator's host would make writes wait for one host. Without pins no region can answer, so the default cluster pays nothing. The price is that a zone with a dead relay cannot answer in a cut, and that a cluster without pins does not outlast the loss of the catalog and a coordinator together. |
| Rules for a write that meets a pending change of witnesses. | Each pair has a span of revisions, which a relay's word shortens. | One comparison then serves every kind of write, and a new witness needs no wait of its own. |
| A rule for each command. | The zones are read from the difference between two rosters. | A move between zones, or into the inventory, then needs no case. |
| One entry of the log at each beat clears the list. | Each coordinator works out for itself what all have applied, and the log is told every 10 s. | No write waits for a second commit unless a coordinator is late. |

## What it costs

The aim was no cost in a healthy cluster. That holds without pins, and cannot hold with them: a coordinator may be cut off a moment before the write, so the
acknowledgement has to hear from it or from a witness. The cost is one message from each peer.

| | without witnesses | with them |
| --- | --- | --- |
| change of a query, median of 300, in three series on real processes | 11.0, 11.5, 12.3 ms | 15.7, 15.8, 16.7 ms |
| the same, about another region, during a cut (100 writes) | | 15.5 ms |
| the same, just after a coordinator and one relay each of two zones were killed (100 writes) | | 18.1 ms, and 78 ms at worst |
| messages that coordinators receive, as a share of streaming | 2.11% | 2.15% |
| their bytes a second | 14,906 | 14,991 |

The times are from one run of each build, cdcffc1eb and this one, with three secured regions crowded on a few cores. Long links add the way from the farthest coordinator, which was not measured.
The traffic is from `leeway bench generate w --living --sources 2000 --seconds 100` and `leeway replay`, with witnesses turned off by a patch for the first column.

## The search

`AcknowledgementSearch` tries ten kinds of write beside eight other changes, in every order of commits, reads, recorded witnesses and one restart of a relay. With two recorded words of witnesses
that is 2.2 million states, and with three (`-Dsearch.records=3`) 23 million, which were searched once. It runs the real catalog, relay and `NeededZones`. A whole coordinator cannot be copied, so their messages are left to the seeds of `CUT_REGIONS`.
It catches five planted bugs, and scripts catch three more.

It found two gaps in the first build. Both need a server that leaves a zone whose pins no longer allow it. A copy that has read the removal, but not its settling, counts the server
and does not need its zone. In one the pins are narrowed before the removal, and in the other between the removal and its settling.

## Wrong guesses

- That a relay's repeated claims would fetch any record that had been held back. A standby makes no claims, so it listed a retired server when it took over.
- That a list of all records can leave out a pending one. A relay takes that for the end of its run, so the list names it as withheld.
- That one wait of 2 s suits every try. The Python client gives each coordinator 1 s at first, and would seldom hear why its write failed. A retry now counts from the first try.
- That a repeated write is harmless. It changes nothing, so it would be acknowledged at once, and a second retirement would find no such server. Both now wait for the earlier write of the same thing.
