# Bug 1121: with a far catalog, steady joins made tolerant queries unavailable

Found by a test of the fix of [212](bug-212-pending-and-refused-servers.md), with real processes.

**How it showed.** The catalog was 300 ms away, and three servers joined a second. At 10 of 26 beats, a sum that tolerated them was first `unavailable`, 0.87 s after the beat. Its usable answer came by 1.22 s. Nothing was untrue.

**Cause.** A query waited for the commit of an application only until the beat's evidence was due. A commit that follows another takes longer than that.

**Fix.** `QueryEvaluator` holds the query until the beat's deadline, as for anything else that is on its way. Its clients keep the previous answer, which is current until then. A query that has just lost a source or lacks a zone still does not wait.

**Test.** `ArrivalsTest.aCommitThatComesAfterTheEvidenceIsDueIsWaitedFor`.

**Cost.** An application that cannot be committed makes its queries unavailable at the deadline, up to half a second later than before.

A commit that misses the deadline too still makes them unavailable until it comes, which is a cost of the fix of 212. In the original case that was 1 of 25 beats, for 30 ms. The queries that select a newcomer had a median delay of 0.76 s, where they had 0.33 s before that fix.
To miss the server before the catalog has it has not been tried. Queries are corrected only for the servers in the catalog, and coordinators agree on an instant's members only by the catalog's dates.
