# Bug 2450: a gap was judged without a zone that had just returned

Found by an independent test of the fix of bug 1620.

**How it showed.** Two zones' relays restarted. Rules on a `max` or a `count` with `for: 60s` then paged 49 s after a dip, and 18 s late if there was none.

**Cause.** Agents were asked once a beat, at its first answer. The second zone came in a later answer to that beat, before the first zone's replies. It then counted as present, with nothing to tell, and the gap was left out.

**Fix.** Members that return are asked at once, and no gap is judged while a present member has not replied.

**Test.** `AggregateWaitsAcrossGapsTest.aZoneThatReturnsDuringAReplayIsAskedToo`.

**Cost.** The questions are listed once more for each replay.
