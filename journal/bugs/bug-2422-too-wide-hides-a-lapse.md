# Bug 2422: an answer that is too wide does not show a lapse

**Open.** If a server reports after its lease ran out, an answer that also misses its bound says `too_wide` or `clock_uncertain`, and not `source_late`. It is widened and true. Look for lapses with a query whose bound is loose.

Found by the audit's `silences_are_flagged_soon` (drills, seeds 24201 and 24203).

**How it showed.** Two servers came back just as a beat's evidence was due. A count that was `clock_uncertain` at that beat waited for a retry until 0.98 s after it, and never told of them.

**Cause.** An answer has one reason. `source_late` also says that the answer is usable, so a missed bound takes its place.

**Not tried.** To give `source_late` first would hide why the answer cannot be acted on. Both would need a new field.

**Test.** `ResultTest.anAnswerThatIsTooWideStillShowsALapse` is expected to fail.
