# Bug 2710: one token's queries could take over a third of a coordinator's heap

Found by CI, in which `HostileClientIT.moreQueriesThanFit` failed now and then.

**How it showed.** The 36,000 groups that one token is allowed in a heap of 512 MiB left 181 MB, where the test's limit is 179.

**Cause.** The growth settles at 191 MB, at 525e24b59 and at 0414671e9 alike. Of that, 42 MB is the history's points, which fill in 15 beats.
So the test passed only if its puts ended before the history was full. The rest came to more than the 131 MB that admission had charged.
About 1 KB of each group was state that it never used: eight empty hash maps, two empty rings, and what only tolerant alerts and groups that share series need.

**Fix.** Those are made when they are first needed. The growth settles at 156 MB. A group whose members report needs the two rings, which are 350 bytes of the saving.

**Rejected.** A higher price for a group, as [was chosen before](../query-admission.md#groups-grew-dearer-than-their-price), would suspend queries of a full cluster when it is upgraded.

**A wrong guess.** The state that `Holders` and `LostSeries` had lately gained was suspected. The two versions' histograms are the same.

**Test.** `HostileClientIT.moreQueriesThanFit`, which is unchanged. It failed with 191 MB without the fix.

**Cost.** None. Prices are unchanged, so the same queries are admitted.
