# Bug 218: a ranking's leaders kept closed intervals without the catalog

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** Under `catalog_unconfirmed` the answer had open ends, but each leader kept its interval and a certain rank.

**The cause.** `Result.unconfirmed` passed the ranking on as it was.

**The fix.** Each leader has open ends and any rank, and its interval moves to `reported`.

**The tests.** `TermResultTest`, and the simulation's invariant `Unconfirmed`.

**The cost.** Without the catalog, a client must read a leader's value from `reported`.

**The attack.** A review checked that the Java client drops a ranking when its answer expires, and that the command line shows an open rank. The reported case no longer shows the bug on real processes.
