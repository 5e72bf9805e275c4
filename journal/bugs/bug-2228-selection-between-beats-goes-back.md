# Bug 2228: a selection of a query with `every` can go back between coordinators

**Open.** Polls of `leeway_query_*` of a query with `every` that alternate between coordinators can go back by under a beat. Send them to
one, or read `/v1/queries/ID/answer`.

Found by an independent test of the API.

**How it showed.** Twice, by up to 0.9 s, while one coordinator was cut from the catalog.

**Cause.** The fix of bug 2100 waits for beats, and not for the instants between them.

**Fix.** None has been tried.

**Test.** It has none yet.
