# Bug 2068: over a token's limit of bytes, some of its watches got nothing

Found by an independent check of a record against the promises.

**How it showed.** Some small watches had no heartbeat for 15 s.

**Cause.** Streams were served in a fixed order, so the same ones always found no turn left.

**Fix.** The stream that has waited longest is served first.

**Test.** `WatchStreamsTest.streamsThatShareTooFewTurnsAllGetSome`.

**Cost.** A sort of the streams that have news.
