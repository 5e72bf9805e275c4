# Bug 7041: a new link's first reply looked like a lag

Found by seed 17 of `TrialTest.theyHoldOfLabelledSeries`, after other changes had altered that seed's course. The code at fault was older.

**How it showed.** In a calm cluster with long links, a quantile of a 3 s rate was too wide at three beats in eight.

**Cause.** Every ten seconds a relay exchanged one heartbeat with a coordinator that was nearer than its owner. The request had waited for the link's handshake, so the round trip was slow out and quick back, which is how a lagging clock looks.
The relay raised its time by 18 ms as a precaution, and later took that back. Its agents saw two slips of their own clocks, and widened every rate whose window spanned one by twice their doubt about the time.

**Fix.** A relay that knows the time and has an owner takes none from the first reply on any other link. That is as if the link had not been dialled, and the owner still proves each digest's time.

**A wrong guess.** We first took it for a scrape inside the doubt about the beat, but the calm keeps scrapes 500 ms from it.

**Cost.** A nearer coordinator sharpens the time from its second reply on.

**Tests.** That seed, which failed without the fix, and `UplinkTest.whileItKnowsTheTimeAnotherLinksFirstReplyTellsNone`. It was not tried on real processes, so its part in the poor figures over long links is unknown.
