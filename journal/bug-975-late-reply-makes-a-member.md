# Bug 975: after a relay's restart, a server with a slow link is a member of queries of gauges that it lacks

**How it showed.** In the recorder's seed 9209, at 5e2392cb, both relays of a zone restarted while one daemon's packets were delayed by up to 0.4 s each way. For one beat that daemon was a missing member, as `not_enrolled`,
of four queries of a gauge that it never had. One of them also counted it in `excluded`, and a ratio said that two were missing and named only it. The intervals were open, and so true.

**The likely cause** is in the fix of [900](bug-900-series-not-yet-on-the-roster.md). An agent writes version 5 between its hello and the reply. `SeriesTelling` takes two such reports for an agent of version 5, which may have series of any metric, and the relay applies for it as one.
The record has no datagrams, so it does not prove this.

**Open.** No fix has been tried. `RestartedRelayMembersTest.threeEarlyReportsMakeNoMember` is expected to fail: the server is a member for two beats. With two early reports, one beat's answer has no members.
The fix of 900 stays, since that bug gave wrong bounded answers. A relay could go by the version that the hello offers, or by the roster, which has heard all of that agent's series.
