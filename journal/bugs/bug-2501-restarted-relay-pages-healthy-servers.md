# Bug 2501: a relay's restart paged its healthy servers as dead

Found by an independent record of clients' requests, after a cold start.

**How it showed.** Relays restarted while their coordinator took 0.6 s to reply. Just after it recovered, `leeway_source_up == 0` with no `for` paged for every server, in three rounds of three.

**Cause.** The relay was unsure of the time by that round trip, and told its agents so. An agent reports once the beat has certainly passed. When the relay learned the time better, its agents seemed 0.6 s late, and it gave them up as silent.

**Fix.** The relay remembers the time that it has told each agent (`ToldTime`). If that lags its own by over 50 ms, a missing report is no evidence of silence, as with one that cannot be dated. This holds only while the agent was heard within a lease. The server is still missing from answers until its report comes.

**Not chosen.** To wait longer, or to call the digest incomplete as for bug 2022, would delay the zone's answers and hide its other servers' deaths.

**Test.** `PagesStartOnEvidenceTest.nobodyIsPagedAsDeadWhenARelayStartsOnASlowLink` failed before in four cases of six. `aServerThatDiesUnsureOfTheTimeIsPaged` guards the other side.

**Cost.** A server that dies before it has been told the better time is paged one beat later.
