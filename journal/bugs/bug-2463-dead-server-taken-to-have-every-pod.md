# Bug 2463: a server that died before an alert by pod was taken to have had every pod

Shown on real processes by an independent test of the fix of [bug 2030](bug-2030-holders-that-were-never-seen.md).

**How it showed.** One server of 60 had died before the rules were applied. Whenever a second was missing, alerts by pod or by shard were unknown, although they tolerated three.

**Cause.** Such a server was given as many keys as there are for each known holder. But counts show only the holders of the commonest key, which is one for pods.

**Fix.** That estimate stays for up to 16 keys. More are taken to be spread over all the members that report.

**What was rejected.** Having the relay count the servers that name the metric. One zone's count is far too low for a query of the fleet.

**Test.** `QueryScriptsTest.aServerThatDiedBeforeAnAlertByPodIsNotTakenToHaveHadEveryPod`.

**Cost.** Where a few of the selected servers each have over 16 groups, one that died before the query counts for too little. That part of bug 2030 stays open. No tolerance covers the last holder.
