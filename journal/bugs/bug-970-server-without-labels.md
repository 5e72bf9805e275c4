# Bug 970: a server with no labels and no gauges widened the queries of every zone

Found by the independent check of the promises, with the audit.

**How it showed.** In the audit's upheavals, with seed 9103, the holder of one key in zone z2 said hello with no labels and no gauges, and was refused. Its stand-in was then a missing member
of every query of gauges that selected by rack or pool, in any zone, and added a group to those by site. At the first beat hundreds of healthy servers were called silent. A key should cost only the queries that include its server.

**Cause.** The same as [810](bug-810-member-without-the-gauge.md). A server that lacked a label might have had series of the gauge's name with that label, so it was a member, and the queries were [corrected](bug-202-meaning-of-labels.md) for it.

**Fix.** That of 810, which had it count only if the roster lists it with the gauge or such series.

**Test.** `bystander-without-labels.test`, among the scripts of `QueryScriptsTest`. The audit still sends that hello, and seed 9106 had no breach.

**Cost.** None beyond that of 810.

**What was not tried.** A server that does claim series of the gauge's name, and lacks the label, is rightly a member. Nobody has measured what its joining costs those queries in a real cluster.
