# Bug 2535: retiring a dead server that the inventory lists left its pages open

Shown on real processes by an independent test of alerts.

**How it showed.** A minute after `leeway source retire`, `up == 0` and `temp > 80 or absent(temp)` still paged for that server.

**Cause.** The server is still expected, so it stays a missing member, as `not_enrolled`. `OwnServers` ended no page of a missing member.

**Fix.** A server that has a page of its own, and is now known only from the inventory, has been retired. That ends the page, as it does without an inventory.

**Tests.** `PagesEndOnEvidenceTest.retiringAServerEndsItsPageThoughTheInventoryListsIt` failed before for those two rules. `expectingAServerEndsNoPageOfItsAbsence` guards the other side.

**Cost.** Retiring a listed server that still runs can end its pages, which start again once it has enrolled.
