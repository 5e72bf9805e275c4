# Bug 5203: a coordinator that was lost while it shed kept the others shedding

Found by an independent test of coordinators under strain.

**How it showed.** A slow coordinator and the catalog fell silent without closing their links. 55 s later the others had over 94% of headroom, and still shed most alerts.

**Cause.** A peer's last report of its load stood until it was evicted, which needs the catalog, or until its link closed.

**Mend.** A report expires after 5 s of silence, which is the longest that load can explain. The time in which the listener was itself held up does not count. This also frees puts and evictions, which read the same report.

**Test.** `OverloadTest.sheddingEndsWhenTheSlowCoordinatorIsLostWithTheCatalog`.

**Cost.** The others stop shedding for a peer that stalls for over 5 s, and begin again at its next heartbeat.
