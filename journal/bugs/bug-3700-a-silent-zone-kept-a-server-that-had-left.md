# Bugs 3700 to 3702: servers that had left were named as missing

**How it showed.** One run of `bench --series --living --sources 60000 --queries 5000`, at about `a5a54b2a5`, was on a starved host. Its coordinators stalled for 5 to 20 s again and again.
It had 32,820 offences of `reported`, first "a stranger, or one twice, among [n283, n302, s51263..]" in a `zone_silent` answer, and 7 of `members`, first 479 where there were 478.
Its record is lost. Reading the code found two ways to such answers, and the simulation shows both. **That they caused that run's offences is likely, and not proven.**
Both add a missing member, so they widen an answer, or miscount its members.

**Bug 3700: a list kept a server that an amendment had taken out.** When a relay's version of its zone is not the instant's, `HeardBeyondRoster` lists the members that only the relay's has, unless that is the earlier one.
It tells by the catalog's revision, which an amendment does not change (7879b3ba7). So a relay that was late with an amendment seemed to be ahead, and the server that had said goodbye was listed as joining.
A list stays in force while its zone is silent, so the server outlasted its receipt. It is named before the silent zones' members.

**Fix.** A server whose goodbye is in the zone's latest amendment is listed only if it comes back, as for an earlier roster.

**Bug 3701: a goodbye was answered before its roster was settled.** The news of a commit waits for the settling, but the reply to a repeated claim did not. That was harmless while answers waited too, and since db8c9f869 they go on by the settled roster.
If the catalog was then lost, the relay claimed no more, so the zone was not amended. An owner that was 0.3 s late at the beat also left the relay with the proposed roster, and the agent had its receipt and could stop.

**Fix.** `RosterUpdater.answer` says nothing of a goodbye until its removal is settled.

**Tests.** `GoodbyeReceiptTest`. Each of its three failed before the fixes.

**What failed.** Two real benches before the fixes had no offence. They had 5,000 living servers of gauges and 520 queries, and the catalog, the relays and the coordinators were paused with SIGSTOP for 1 to 16 s at a time.
Nor had `replay` of 3,000 such servers, with `--slowdown` of 10, 30, 200 and 500.

## Bug 3702

Slowing every coordinator alike had shown nothing, since the faults need one process to be far behind the others. `CrowdedHost` stalls or slows each coordinator by itself for up to 20 s, again and again, hinders the catalog, and in half of the runs delays the relays' frames.
With 1,500 or 2,000 living servers, about one seed in thirty then had an offence. One had the run's own words, "a stranger, or one twice". The others were [bug 3821](bug-3821-a-late-list-erased-later-ones.md), whose stale list also stays in force.
The commit before the mends of 3700 and 3701 showed 3821 in the same seed, and no stranger in some 60 seeds. So which of these causes gave that run's 32,820 offences is still not known.

All have one cause: a word about a run was taken for the present, though it had no date or its date was not read.

| an old word | how it was found | now |
| --- | --- | --- |
| A stalled owner passed on a standby's word of a run, after the active relay had forgotten that the run had ended. | in the replay | The owner leaves out a run that the catalog has ended since. |
| A standby was never told that a retired server's record had gone, if that write was pending when it was applied. It listed the server when it took over. | in the replay, of a later build | The owner tells it again once the write may be acknowledged. |
| The active relay listed such a server too, until it was told, and the list then stayed in force for up to a minute. | in three of 23 seeds of that build | A retirement ends a dead run at once, though its record is still known. |
| Lists that only add to the last kept a run for as long as no roster was certain, each under a later date. | in one of those | A run that is taken over keeps the date on which it was last listed. |
| A peer handed on its last list of a zone, under the present beat. | by reading | It is sent with the instant for which the zone gave it, and is ignored beside a later whole list. |
| A silent zone's last list named a server that had since joined and left. | by reading | Such a run is left out once the catalog has the goodbye or the retirement. |

A relay that connects between a goodbye's commit and its settling may still give its receipt that much early. That is [bug 4001](bug-4001-early-receipt-through-a-new-link.md).

With all of these, 67 new seeds had no offence but answers that a stalled coordinator could not withdraw.
A later sweep of seeds 0 to 199 had one more, which is bug 4001. Six others failed only because they were not crowded enough to leave under 99% of answers usable.

**On real processes.** `bench --series --living --sources 1500 --queries 500 --coordinators 4 --catalog-members 1 --seconds 300 --warmup 60` ran under `testing/tools/throttled-run.py`, altered to stop one coordinator for 1.2 to 4 s every 9 s or so.
The earlier build is that of [the overloaded run with 1,804 offences](../pacing-by-time.md#on-real-processes). Each cell is one run, and all failed the bench for the lag of the replay.

| seed | before these mends | with them |
| --- | --- | --- |
| 4001 | 952 of `reported` and 9 of `members`, in 15 evictions, on far less processor time | none in 26 evictions |
| 4002 | 759 of `reported` in 25 evictions | none in 25 evictions |

As in that run, the offences that were read named a server that had been retired, and those of seed 4002 were at the beat of an eviction. Which of the mends ends them was not measured.

**Tests.** Two in `GoodbyeReceiptTest`, two in `ZoneListsTest`, one in `HeardRunsTest`, and `CrowdedHostTest`, which runs more seeds with `-Dcrowded.seeds`.
