# Bug 2730: a new `for` or `keep_firing_for` resolved a dead server's page

Seen once by an independent test of alerts, with real processes, and then repeated in the simulation.

**Cause.** The catalog treats any change of an alert as a new condition. It closes the open pages and has them wait for nobody, so the tolerance passed over the dead server.

**The first fix,** which is gone. Each coordinator kept a copy of the open rows (`OpenRows`). After an edit of only the waits, it wrote them back as open, with their lists of the excused, before it held any answer against them. Their wait starts again.

**What that left.** A coordinator that starts finds those rows in the log ([bug 2780](bug-2780-edit-of-a-wait-just-after-a-start.md)), but not in a snapshot from after the edit. The catalog could keep the rows itself. But that changes the effect of a stored command, so it needs a new stored version, and coordinators of two builds would disagree about the rows.

**Tests.** `PagesEndOnEvidenceTest.newWaitsEndNoPageOfADeadServer` failed before in all four cases. `newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsRestartFromASnapshot` failed until the second fix.

**Fix.** With version 12 the catalog keeps the rows itself (`Pages.onQueryChanged`), so no coordinator has to be running, and `OpenRows` is deleted. Open and closing rows keep their phases, names and excused. Every wait starts again. A put of an earlier version is replayed by the old rule, since the writes that follow it in its log name the versions that it gave: `PagesTest.newWaitsInTheLogOfVersionElevenCloseAPageAsTheyDidThen`.
