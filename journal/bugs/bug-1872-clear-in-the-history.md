# Bug 1872: a firing alert was clear in its history

Found by an independent test of the clients.

**How it showed.** A scrape also had one series twice.

**Cause.** A group with no labels had the track of the whole answer.

**Fix.** It has the label `leeway_group="unlabelled"`.

**Test.** `HistoryTest.aGroupWithNoLabelsDoesNotPassForTheWholeAnswer`.

**Cost.** That group's series has a new label.
