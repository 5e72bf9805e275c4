# Bugs 4240 and 4242: faults that the check of version 13 left open

[That check](../check-of-version-13.md) found them on real processes. One cause of 4240 has been traced and mended.

| bug | what was seen | a guess at the cause |
| --- | --- | --- |
| 4240 | A server restarted, and was `warming_up` or `value_unknown`. For one to three beats, one coordinator left out the groups of `sum by (cust)` that only this server last had, and gave `act_on`. Another listed them as unavailable for the same instants. It also came once, at fb4b3ceaa, for a server that was silent for one beat while its relays' links were delayed. A fourth case followed a restart and a relay's cut, with no delay. The intervals were true. | In the first two cases, that coordinator's links had just been delayed by up to 150 ms. A last report that has not arrived may count as none, if its server is heard. |
| 4242 | Both relays of a zone were cut off from everything, from 1 s before a beat until 0.7 s after it. Eight agents were then heard at once. The ninth had `leeway_source_up` 0 for that beat, and a rule with no `for` fired. | The relay took the zone to be heard, and gave up on the last agent before its next try. |

## One cause of 4240

The guess was wrong, at least for seed 30010. There the server was warming up at a beat, and answered faster queries 0.9 s later. Its relay then withdrew its last report. One coordinator answered the beat 1.5 s after it, and left out the server's 50 groups.
`PartialMerger` takes the sender's last reports afresh with each partial of an instant, so one that is sent after the withdrawal has none for that server. The server then goes by its profile, as if it had never had a report.
If that lists no values of the label, the groups that are left stay usable and the others are not named.

`WithdrawnReportTest` shows it. No interval is wrong there, and an alert on the same sum is not clear. Open pages were not tried.

**Fix.** Every coordinator keeps each report that is withdrawn or replaced until three more beats have closed (`OutdatedReports`). A server that an instant lacks, and that has no value now but had one by then, counts as one whose report is on its way, and so may have had any group.
That needs no new frame, and does not depend on whether the partial came before the withdrawal. The old value itself is not used, since a later one may have found no room.

**Cost.** Such a beat's answer is not usable. The outdated reports take memory for three beats.

**Not reproduced.** In seed 30011 the server died together with its relays, so it had no last report, and the coordinators differed for three beats. They may have had different profiles of it, since its zone's owner hears a new one first.
The case of the server that was silent for one beat was not looked at.

## 4242

The guess was right. A relay that may have been cut off calls nobody silent while it lacks a crowd. Once most of the crowd had been heard again, the last of them was no crowd, and was given up on.

**Fix.** An instant remembers that a digest has lacked a crowd (`ReportCollector`). **Cost.** At that one beat a server that is really dead is unknown, and tolerant answers wait until their evidence is due.

**Test.** `ReturningServersTest.relaysThatWereCutOffCallNoHealthyServerSilent`, which failed at four of its seven moments without the fix.
