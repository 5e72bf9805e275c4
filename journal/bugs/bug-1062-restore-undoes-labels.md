# Bug 1062: a restore undid labels that were newer than its backup

Found by a test of the operator's tools, with real processes.

**How it showed.** A server changed its team after the backup, and enrolled in the new catalog. The restore wrote the old team over that, and both teams' sums were bounded and wrong: for a beat, or for good if the server had fallen silent.

**Cause.** A restore enrolled its sources as an agent's application does, and so replaced what was there.

**Fix.** The new command `RestoreSources` leaves an enrolled source its labels and limits, and gives back only the metrics that it has lost. One that enrolled with another key is still replaced.

**Tests.** `BackupTest.aServerThatHasEnrolledSinceKeepsItsNewerLabels` and `FleetTest.aRestoreLeavesAnEnrolledServerItsLabelsButMissesTheGaugeThatItHasLost`.

**Cost.** A new command in version 6. A second restore, of an edited backup, no longer changes the labels of sources.
