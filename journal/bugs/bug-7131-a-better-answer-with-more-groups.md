# Bug 7131: a better answer is dropped if it has more groups

Found by an independent test of late reports, with real processes. It is open. The last release showed it too, for the alert.

**How it shows.** One of three servers is dead, and each report of another comes 0.6 s after the beat. That one has three values of `c` that the third lacks, and the only high `x`.
`sum by (c) (y) within 5% tolerate 1 missing` has two missing at every beat, and is never usable. `x > 5 tolerate 2 missing` opens its page, but clients are only told that it is unknown.
If the punctual server has those groups too, the sum is usable at every beat.

**Cause.** Of two answers with the same instant and status, `LatestAnswers` keeps the one with fewer `doubts`. Those are summed over the groups, and each group counts the missing members.
So a group that the late report adds can outweigh all that the report settles.

**A fix to try.** Compare the whole answers' doubts first, and those of their groups only if they are equal. The [clients](../../docs/clients.md#writing-another-client) are told to keep the same rule, and must change with it.

**Test.** `TricklingReportsTest.aLateReportFiresAnAlertOnEachSeries` is expected to fail. It passed in a trial in which fewer missing members were enough to replace an answer.
