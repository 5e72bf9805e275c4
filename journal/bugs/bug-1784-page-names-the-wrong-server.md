# Bug 1784: after an edit, a page named a server that was no member

Found by an independent test of alerts and pages.

**How it showed.** It went on naming the server of the former pool. The order of `servers` also never changed.

**Cause.** An edit kept the names, a new ranking waited a minute after the old one, and names were compared as sets.

**Fix.** An edit clears the names and may put its ranking at once. A new order is written.

**Test.** `PagesTest.aPageNamesNoServerOfAFormerCondition` and `ServerRankingsTest.serversThatHaveChangedPlacesAreNamedAgain`.

**Cost.** Each coordinator may write and post an alert once more in 15 s, while its servers change places.
