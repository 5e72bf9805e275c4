# Bug 1749: a clean restart of an agent fired `absent`

Found by an independent test of a team's first week. The test of rule files found it for `absent_over_time`.

**How it showed.** `absent(db_up == 1)` paged when the one database server's agent was stopped for 4 s.

**Cause.** The tolerance decided it over the servers that had never had the series.

**Fix.** No tolerance covers the last holder (see bug 1743). Where no holder has been seen yet, `absent` waits for the living servers that have not answered, and for 15 s for the silent ones. An answer that lacks only filling windows says `warming_up`, which pages nobody.

**Test.** `tolerance-of-holders.test`.

**Cost.** When the only holder dies, or its exporter does, `absent` is unknown and raises `LeewayAlertUnknown`, where it used to fire.
