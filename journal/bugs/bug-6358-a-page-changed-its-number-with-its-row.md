# Bug 6358: a page changed its number when it got its row

Found when `PageDeliveryTest.aPageThatTheCatalogLacksOutlastsItsCoordinator` failed once on busy cores, with two pages for one alert.

**Cause.** A page that starts while an end of its group may be on its way has the label `leeway_page`. If it was sent without a row, the catalog chose its number again when the row was written. By then the end could be settled, or 16 minutes old, so the row had other labels and paged a second time.

**Mend.** The write carries the number that was sent, and the catalog takes the lowest free number from that one on. Writes of earlier versions carried the number of the page before, and are replayed by their own rule.

**What is left.** See [6360](bug-6360-a-late-write-lacks-its-pages-number.md).

**Test.** `PagesWithoutRowsTest.aPageKeepsItsNumberWhenItGetsItsRow`, which failed without the mend.
