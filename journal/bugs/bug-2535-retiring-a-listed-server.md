# Bug 2535: retiring a dead server that the inventory lists leaves its pages open

**Open.** Some pages of a dead server, such as that of `up == 0`, outlast its retirement while the inventory lists it. Remove it from the inventory too.

Shown on real processes by an independent test of alerts.

**Cause.** The server is still expected, so it stays a missing member, as `not_enrolled`. Nothing then shows that its trouble has ended.

**Fix.** None has been tried.

**Test.** `PagesEndOnEvidenceTest.retiringAServerEndsItsPageThoughTheInventoryListsIt` is expected to fail.
