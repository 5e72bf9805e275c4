# Bugs 5105, 5263 and 5112: a window that got another hidden query was emptied

**Found by** independent tests of windows and of the connectors.

**Symptom.** A day's peak of 900 became a bounded 300, and its page ended, when the group's `interval` was edited, or when one server gave the recorded name or had no profile.

**Cause.** A hidden query's id has the step, and for a subquery its text, which differs under the `else`.

**Mend.** The ids stay. A new hidden query lists the eras of the one that its reader has just left, or of the oldest with its name (`StepEra`), and a window is folded from one `Stretch` of each.

**Cost.** The catalog has one more annotation, and 30 eras fit in it. Beyond that the shortest becomes a gap. A step or two are missed at each change, so the window is widened until they have left it, though a tolerant query is usable.

**Tests.** `WindowEditsTest.aNamesStepsOutlastEachEditOfItsIntervalUntilTheyLeaveTheWindow` and `WindowEditsTest.aSubquerysStepsOutlastATurnToItsFallback`.
