# Bug 1031: a restore cleared an alert whose server was still silent

**How it showed.** Found by a test of the operator's tools, with real processes. A server made a tolerant alert fire, and fell silent. After a backup, the loss of the catalog and of Alertmanager's alerts, and a restore, the alert was clear and had no page.

**The cause.** A backup did not hold the catalog's episodes.

**The fix.** It holds each query's open episodes and overflow (`SavedEpisodes`). They are restored before their query, so that it is never answered without them, and only while its id is free, so that a second restore reopens none.
If a restore breaks off, a query that is put under that id does not inherit them.

**The tests.** `RandomBackupsTest.openEpisodesAreBackBeforeTheirQueryAndASecondRestoreReopensNone` and `theEpisodesOfARestoreThatBrokeOffPassToNoOtherQuery`.

**The cost.** A backup has a new field while any episode is open, which version 5 cannot read, and version 6 has a new command. An episode that has ended since the backup is open again until its members are heard, and pages meanwhile.
One that began after the backup is lost with every other change since, unless Alertmanager still has its page. Near the limits of the catalog's room, a restored episode may lose its list of the excused.

**The attack.** The original script no longer shows it.

**An attack** on real processes restored seven kinds of alert, twice, and found nothing.

**Test today.** `RandomBackupsTest.openPagesAreBackBeforeTheirQueryAndASecondRestoreReopensNone`.
