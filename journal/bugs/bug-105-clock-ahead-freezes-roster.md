# Bug 105: a clock that was briefly ahead froze the roster, and later stopped every answer

Found by the reviews of the limits that the documents admitted and of the simulation that examined bbc28c73.

**How it showed.** A coordinator started with its clock a day ahead, and made one change of the roster. With every clock put right, a new server was
not counted while the sum stayed bounded, retirements had no effect, and a query that it had acknowledged was never answered. After a snapshot and a
restart nothing was answered at all.

**Cause.** The catalog took its times from the stamp of each entry's proposer. No change may count before an earlier one, so one stamp in the future
postponed all later changes. A query's first instant and a maintenance window's end came from the same stamp. A snapshot held only the latest roster,
so its reader had none for the present.

**Fix.** `CatalogTimekeeper` looks for a start that is farther ahead than any right clock could have given: the notice and two beats.

- It proposes the latest roster again for the present. That proposal is [settled like any other](bug-111-late-change-alters-the-past.md), so it cannot change an instant
  that was answered. The maintenance windows that were counted from the far start move with it.
- It dates the queries that were put for the future to the present. `LatestAnswers` no longer gives such a query's date as a timestamp.
- Only a clock that a peer has agreed with may do this, unless the cluster has no other coordinator, not even one that is down. So a clock that is *behind*
  cannot pull the catalog back. The only active coordinator may settle a change or end a window, since nobody else could.
- No answer is certified while the roster is dated so far ahead, and the coordinator's log says what to do.
- A snapshot holds every version of the roster that is kept.

A catalog that is already damaged mends itself within a beat or two, once every coordinator has been upgraded or forgotten.

**Tests.** `CatalogTimeTest.whatAClockThatWasAheadHasWrittenCountsFromNow` and `whatAClockThatWasBehindHasWrittenLeavesThePastAlone`.
`RosterScheduleTest` mends a snapshot of version 5.

**Cost.** Two new commands and a new form of snapshot, in version 6. If a damaged snapshot has no roster for the present, it does not show which windows
were in force, and every window that ends after the far start ends sooner by the clock's error. A clock that is ahead by less than two beats still delays changes by that much.

**Attack.** A review broke the first fix in three ways, each now in `CatalogTimeTest`.

- The first coordinator back from an outage was the only active one. With its clock a day *behind*, it moved the roster and every query into the past and ended every maintenance window.
- While nobody could mend a frozen roster, answers were still bounded without the servers that had joined.
- A query that was dated ahead was given a timestamp in the future by the width of the clock's error.

Trials with `WRONG_CLOCKS` then found the same lasting damage in [relays](bug-720-lapse-by-a-wrong-clock.md) and [agents](bug-721-agent-remembers-a-wrong-time.md).
Placement, episodes and recorded reads already ignore a time that is far ahead. Real processes of bbc28c73 were given this bug, 101 and 102 in one catalog.
Eight seconds after the upgrade every query was bounded at its true value.

**A lone coordinator** cannot tell its own wrong clock from an earlier one, and no design can mend that. This entry once said the same of the damage that lasts. A second review found that too strong.

- *If it has answered for the future,* it can give no answer until then, since timestamps never go back. With its clock put right and confirmed by its peers, it called itself ready and answered nothing for a day.
  It now reports the problem, so it replies 503 and its clients go to another (`aCoordinatorThatAnsweredForTheFutureSaysThatItCannotAnswer`). It keeps its zones. To answer again by itself would break the order
  of timestamps on its open streams, so it still asks for a restart.
- *If it was ahead, it ended maintenance windows early.* It must be able to end a window, or a lone survivor would bound nothing after the first one's end. So `ExpiredWindows` keeps those that expired last,
  and they are put back when the roster is rescheduled, unless a token has ended them since or the wrong clock also started them (`aWindowThatALoneClockEndedEarlyIsInForceOnceOthersOutvoteIt`,
  and `FleetTest.onlyTheWindowsThatAClockHasCutShortArePutBack`). That costs a snapshot of version 6 up to two ids for each source, or 1,000. A window that no longer fits the deploy tokens' share is not put back.

## Why the rest cannot be mended

In a cluster of one coordinator, a clock that steps back by an hour has either been put right or gone wrong. The log, the clock and every message are the same in both cases. In the first, the windows must move back an hour,
or their servers stay out of every query for an hour too long. In the second, moving them ends them an hour early, and a window with more than an hour left can end before the clock is put right.
No rule is right in both, so the catalog takes the cautious one: the servers count, or are missing, and the answers stay true. `FleetTest.aWindowOutlastsAnOnlyClockThatWasBehind` shows it, and is expected to fail.

**A review agreed,** with one limit. The two cases are alike only as long as no other clock has a say. A relay's could tell them apart unless it shares the coordinator's source of time, but then a zone could keep the roster frozen,
and no answer bounded. The way to have a second clock is a second coordinator. The review also read `ExpiredWindows`, and found no way in which replicas could differ or a window that a token had ended could return.
A window that a clock both started and ended while it was ahead by less than the time since can be put back, and is then listed like any other.

**A say for relays' clocks** was weighed again, in a form that could freeze nothing: the roster is always rescheduled, and a zone's relays decide only whether its windows move with it. That is still unsafe.
A relay often shares the coordinator's source of time, and takes a correction minutes later. Until then, a source that was ahead and has been put right looks the same as a coordinator that has fallen behind: its clock steps back, and the relay's does not.
The windows would then stay an hour too long, and bounded answers would leave out servers whose maintenance had ended. That is a wrong answer, where the bug gives none, so it was not built.

**A second reader agreed with the conclusion, but not with the first argument.** A window is asked for by its length, so to move it with a clock that steps back keeps about that length in both cases. The harm comes when the clock steps forward again,
as the expected failure shows, and the windows would have to move forward with it. But that step looks the same as an hour for which the machine was paused or the coordinator was down, in which the windows have really ended.
An earlier step back of the same size makes a correction likely, and not certain. A wrong guess would leave servers out of bounded answers after their maintenance, so the cautious rule stands.

**Test today.** `CatalogTimeTest.whatAClockThatWasAheadHasWrittenCountsFromNow` and `CatalogTimeTest.whatAClockThatWasBehindHasWrittenLeavesThePastAlone`.
