# Bug 1315: after a change of pins, a twin takes a running server out of its queries

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found by a test of the fix of 1281, with real processes.

This bug is open, and older than that fix.

**How it shows.** A zone's pin changed from `site=old` to `site=new`, and a server ran on with `site=old`. A second agent with its id and `site=new` then ran for 8 s. The alert on `site="old"` went from firing to bounded and clear, and stayed so.

**Cause.** The twin's first hello is taken for a restart, and relabels the entry. The first server's labels are then new to the roster, and the pins rule them out. So its stand-in has the allowed value, and the queries of its own labels do not miss it.

**What is left to try.** The owner could accept a twin with labels that the roster gave its id a moment before. That would let a zone go on speaking for labels that its pins rule out, which is what pins prevent, and it has not been built.

**Test.** `StolenCredentialTest.aServerWhoseLabelsThePinsNoLongerAllowIsStillMissedAfterATwinHasRelabelledIt` is expected to fail.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest are `StolenCredentialTest` and `RelabellingTest.aServerStaysAMemberWhenItsTwinIsTakenForARestart`.
