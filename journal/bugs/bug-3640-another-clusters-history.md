# Bug 3640: a reused `state_dir` served another cluster's answers

Admitted by the author of the timeline.

**How it showed.** A coordinator that was given to a new cluster served the former one's rows under any query of the same id, marked only by the revision 0.

**Cause.** A restore founds a new catalog, just as a new cluster does, so a row's `HistoryId` could not tell them apart.

**Fix.** A backup names its cluster, which is the founding of the first catalog. A restore notes that name for the new catalog in the timeline's `Ledger`, and the timelines tell each other.
Entries of any other cluster are neither served nor copied.

**Rejected.** To hide every other catalog's rows would lose the record of the very incident that needed the restore. To go by the keys tells nothing without security, where folders are reused most.
To keep the name in the catalog is simpler, but changes the stored format. Do that when it next changes.

**Tests.** `TimelineTest.aFolderThatIsGivenToAnotherClusterServesNothingOfTheFormerOne` and `everyCoordinatorServesTheHistoryOfTheClusterThatWasRestored`.

Until a coordinator has read its catalog, it takes its folder to be of the cluster of its latest transition. That was part of bug 3646.
