# Bug 4140: an old end kept ending a page of a region that was cut off

**Symptom.** On real processes, a page that opened inside a cut-off region ended and opened again every 15 s, with the same start. Its group had had an earlier page, and coordinators on both sides could reach Alertmanager.

**Cause.** The catalog outside still had the earlier page's end, and no row for the new one. A coordinator there found a page with that end's labels in Alertmanager, took it to have been revived by a late request, and sent the end again.

**Mend.** A page that starts after the end is not the one that ended. It is treated as any page that the catalog does not know, which stays while somebody renews it.

**Bug 4141 was what was left.** If Alertmanager could not be read, ends were repeated blindly for 15 minutes, and each repeat ended such a page until the region renewed it. To hold them back while a zone is unheard
would leave a revived page open for a day wherever a zone is dead, so that was not done then. They now [wait only while a region may page alone](bug-5001-senders-ended-pages-that-they-did-not-know.md).

**Tests.** `MirrorTest.anEndIsNotSentAgainForALaterPageThatACutOffRegionKeepsRenewing`, and the one after it.

**Seen again.** The independent recorder's seed 30003, on version 13, had two pages that ended inside a cut and came back 2 s later. Both had opened in the region, and both groups had had a page that ended 15 s before the cut, which is this bug.
