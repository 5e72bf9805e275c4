# Bug 1781: after a change of `--alert-labels`, the old copies of open pages never ended

Found by an independent test of alerts and pages.

**How it showed.** They fired for a day after their trouble had ended.

**Cause.** Nothing recorded the labels under which a page had been posted.

**Fix.** A coordinator records its labels in the catalog when it starts. A page also ends under each of the last three former sets that was in use when it began. The old copy is not ended sooner, since during a rolling restart another coordinator still renews it.

**Test.** `MirrorTest.aPageAlsoEndsUnderTheClusterLabelsThatItBeganWith`.

**Cost.** A stored command and field. An open page is doubled until it ends. Labels that only an earlier release used are not known.
