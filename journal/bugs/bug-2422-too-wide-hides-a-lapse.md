# Bug 2422: an answer that is too wide does not show a lapse

Found by the audit's `silences_are_flagged_soon` (drills, seeds 24201 and 24203).

**How it showed.** Two servers came back just as a beat's evidence was due. A count that was `clock_uncertain` at that beat waited for a retry until 0.98 s after it, and never told of them.

**Cause.** An answer has one reason. `source_late` also says that the answer is usable, so a missed bound took its place. And only a missing member ended the wait for a retry.

**Fix.** An answer has `late` whenever a member reported after its lease, whatever its reason. Both clients pass that on. Such an answer waits for no retry once its evidence is due.

**Rejected.** To give `source_late` first would hide why the answer cannot be acted on, and would mislead a program that takes that reason to mean usable, as the manual says it does.

**Tests.** `ResultTest.anAnswerThatIsTooWideStillShowsALapse` and `BusyRelayTest.aLapseIsToldAtOnceByAnAnswerThatIsAlsoTooWide`. Both failed before, and the second also with the field alone.
The drills then passed with seed 25901, in which watchers got four answers that were `clock_uncertain` and `late`.

**Cost.** If a lapse and a jump of a value meet at one beat, clients may have no usable answer until the retry's comes. A lapse still waits for a probe that is on its way, at most until the beat's deadline. No frame or stored format changed.
By reading, that wait is why one ranking [missed the audit's target](../audit-with-restored-checks.md#the-other-parts) by up to 174 ms with seed 28051.
