# Bug 1682: three fixes have no test

**Open.** Three fixes are guarded only by seeds of the simulation: members miscounted beside a twin and in a mean, a false `no_series`, and a false `warming_up`.

Found by a review of the documents and the journal. [sweeping-seeds](../sweeping-seeds.md) has what is known of it.

**Test.** None can be marked, since the fixes hold: seeds 4005034, 4020125 and 4060449 of `./leeway simulate` passed at 149041e4.
