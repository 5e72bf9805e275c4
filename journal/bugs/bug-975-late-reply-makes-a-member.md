# Bug 975: after a relay's restart, a server with a slow link was a member of queries of gauges that it lacks

**How it showed.** In the recorder's seed 9209, at 5e2392cb, both relays of a zone restarted while one daemon's packets were delayed by up to 0.4 s each way. For one beat that daemon was a missing member, as `not_enrolled`,
of four queries of a gauge that it never had. One of them also counted it in `excluded`, and a ratio said that two were missing and named only it. The intervals were open, and so true.

Found by the recorder, with real processes.

**Cause.** An agent writes version 5 between its hello and the reply. Since the fix of [900](bug-900-series-not-yet-on-the-roster.md), `SeriesTelling` took two such reports for an agent of version 5, which may have series of any metric, and the relay applied for it as one.
The record has no datagrams, but the simulation gives the same answers when it makes such reports.

**Fix.** No server is taken to have untold series any longer, since that also caused [1021](bug-1021-upgrade-reads-gauges-as-series.md). So a relay need not guess an agent's version.

**Test.** `RestartedRelayMembersTest.threeEarlyReportsMakeNoMember`.

**Cost.** That of 1021.
