# Bug 2069: a put closed a small token's watch, and spared the largest's

Found by an independent check of a record against the promises.

**How it showed.** It took a token that watched nearly 500,000 ids.

**Cause.** When watches of all queries outgrew the room, the newest was closed, whoever had it.

**Fix.** The token that watches most loses its newest, as when a watch opens.

**Test.** `WatchStreamsTest.aNewQueryCostsTheTokenThatWatchesMostItsStream`.

**Cost.** None.
