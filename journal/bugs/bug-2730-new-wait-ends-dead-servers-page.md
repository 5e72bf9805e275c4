# Bug 2730: a new `for` or `keep_firing_for` resolved a dead server's page

**Partly open.** A change of only a tolerant alert's `for` or `keep_firing_for` ends the page of a dead server at fault, if the coordinators that answer it stop within a beat of that change, and the catalog takes a snapshot just then. Do not apply rules while you restart coordinators.

Seen once by an independent test of alerts, with real processes, and then repeated in the simulation.

**Cause.** The catalog treats any change of an alert as a new condition. It closes the open pages and has them wait for nobody, so the tolerance passed over the dead server.

**Fix.** Each coordinator keeps a copy of the open rows (`OpenRows`). After an edit of only the waits, it writes them back as open, with their lists of the excused, before it holds any answer against them. Their wait starts again.

**Why the rest stays.** A coordinator that starts finds those rows in the log ([bug 2780](bug-2780-edit-of-a-wait-just-after-a-start.md)), but not in a snapshot from after the edit. The catalog could keep the rows itself. But that changes the effect of a stored command, so it needs a new stored version, and coordinators of two builds would disagree about the rows.

**Tests.** `PagesEndOnEvidenceTest.newWaitsEndNoPageOfADeadServer` failed before in all four cases. `newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsRestartFromASnapshot` is expected to fail.

**Cost.** Such an edit writes each open page once more, and the alert is unknown until then. A page whose trouble ends with the edit ends a beat later.
