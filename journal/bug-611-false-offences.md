# Bug 611: checks that found false offences

**How it showed.** Once any answer had a second instant, the judge found offences in alerts with `for` that were right: 41 on one seed of series.

**Cause.** It counted back from every answer's timestamp in steps of a beat, and noted all those instants in every alert's window. A window has only beats, and its own instant.

**Fix.** `AlertTruth` keeps an instant between beats only for the answer about that instant, and begins each window at a beat. The hand-made run of its tests now starts so that its stamp is a beat.

**Test.** `AlertTruthTest`.

**Review.** For an answer at a beat the window is as before. Between beats it is the documented one, and the answer's own instant still counts. The judge is as strict.

## Two checks of the audit

**How they showed.** On lossy links, `reasons_are_possible` failed for five true answers, and `others_reads_go_on` for a far coordinator whose reads were within the documented limit.

**Cause.** The first did not know that a gauge can be `warming_up`. The second allowed a coordinator its round trip to the catalog, but measured that by its fastest read of any path, and some paths do not wait for the catalog.

**Fix.** The new check `only_new_queries_warm_up` allows that reason for three beats after the query's put, or after a fault that was under way at the put. To allow it always would have hidden [221](bug-221-lease-change-side-effects.md), where a change of the lease emptied a beat.
The round trip is measured by reads of a query, and is still never more than the link's.

**Test.** Each check must notice its forgery in every run: an old query that is warming up, and reads that are slowed.

## Still open

`bench --as-series` falls behind on `storm`, by 1.6 s with 10,000 sources, which fails the run. That is the speed of the bench's own fleet, and no answer is wrong. Nothing has been tried yet.
It has no test that is expected to fail, since one would pass or fail by the machine's speed.
