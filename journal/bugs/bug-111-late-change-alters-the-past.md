# Bug 111: a change of the roster that was committed late took effect in the past

Found by the review of the promises on real processes that examined bbc28c73.

**How it showed.** A coordinator's path to the catalog stalled for 3.3 s while it ended a maintenance window. The reply said that the server counted from a
beat for which two other coordinators had already given bounded answers without it.

**Cause.** The beat followed from the proposer's stamp alone, however late the entry was committed.

**Fix.** A change now takes two steps (`RosterSchedule`). Its command only proposes a beat. Each coordinator that sees it then appends the time at which it
did, and the first such entry settles the change. If that time is before the beat, the beat stands. Otherwise the change counts from the next beat after that time.
No answer for the proposed beat or a later instant is certified in between, and the client's reply waits for the settled beat.

An answer that was certified without the change had its confirmation before the commit, and so is for an instant before the change was seen.

The other way was to record each confirmation's instant in the log, and to count a change from after the latest. That costs an entry for each
coordinator at every beat, and lets one fast clock postpone everything, which is [bug 105](bug-105-clock-ahead-freezes-roster.md).

**Tests.** `CatalogTimeTest.aChangeThatIsCommittedLateCountsFromABeatThatNobodyHasAnswered`, and `RosterScheduleTest`.

**Cost.** A new command in version 6; the old rule holds until every coordinator is upgraded. A change of the roster costs up to one more small entry for each
coordinator, and its client waits for two commits and not one. If the catalog is so slow that the second is not read by a beat's deadline, that beat is `catalog_unconfirmed`.

**Attack.** A review found the sibling for queries. A put that is committed late is dated before the last answer to the expression that it replaces, and that
answer was still served as current after the put was acknowledged. `LatestAnswers.withdraw` now ends it:
`CatalogTimeTest.aPutThatIsCommittedLateWithdrawsTheAnswerToTheFormerExpression`. Settling itself held in trials with wrong clocks, changing leases and emptied zones.

A second review checked that an answer is also withdrawn when the put arrives in a snapshot, and not when a schema is only corrected.
