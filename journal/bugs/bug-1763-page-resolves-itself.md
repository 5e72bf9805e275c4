# Bug 1763: after an edit, a page was resolved each time it was posted

Found by an independent test of rule files.

**How it showed.** After an edit that kept a page's labels, Alertmanager had it firing 3% of the time.

**Cause.** The old row's end had the labels of the new row's page, and each post of one made the other due.

**Fix.** No end is sent under the labels of an open page. Such an end is recorded as delivered.

**Test.** `MirrorTest.noEndIsSentUnderTheLabelsOfAnOpenPage`.

**Cost.** A coordinator holds back the ends of a query with open pages until it answers that query.
