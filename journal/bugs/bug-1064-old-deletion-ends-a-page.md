# Bug 1064: a coordinator that was catching up ended a page for an old deletion

Found by a test of queries and alerts, with real processes.

**How it showed.** While a coordinator was cut off, an alert was deleted, and later put again and fired. The coordinator read the deletion over its slow link, and resolved the page before it had read the put.

**Cause.** A deletion was dated when a notifier noticed it, and was acted on with no check that the catalog was current.

**Fix.** Such a page ends only if the catalog has been confirmed since Alertmanager's alerts were read.

**Test.** `PageEndsTest.aDeletionEndsAPageOnlyOnceTheCatalogIsConfirmed`.

**Cost.** The end of a deleted alert's page takes a round trip to the catalog more.

**Attack.** An independent review read the change and reran the first case, which no longer shows it.

**Test today.** [Pages](../pages.md) have replaced episodes and their tests. The nearest is `PagesTest.aWriteThatWasDecidedOnAnOlderVersionIsIgnored`.
