# Bug 1362: a late retirement leaves a server out if its relay fails just then

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found by a test of the fixes of [bug 1070](bug-1070-former-owner-writes.md) and [bug 1240](bug-1240-late-relabelling.md), with real processes. It is what those fixes leave, and is open. **Answers can be wrong.**

**How it shows.** The catalog stalls for some seconds, with a server's retirement or relabelling on its way. The server comes back as it was, and dies. The active relay is paused just as the stall ends.
The late write takes the server out of its pool, whose sum is then bounded without it: 100 with one member, for a true 200. That was so in 7 of 8 rounds, for the one or two beats until the relay resumed.
If that relay never resumes, or restarts, the server is left out until it reports again. One that is alive applies through the other relay, like any that joins.

**Cause.** The server's return agrees with the roster, so its relay has nothing to ask for, and tells nobody. It applies only when it sees the late write's effect, and the other relay never heard the return.

**Test.** `LateRetirementTest.soIsOneWhoseRelayIsPausedAsTheRetirementArrives` is expected to fail.

## What would mend it

A relay could tell its owner of each return at once. The owner would keep those, and apply for the server itself if a late write dropped or changed its entry. To outlast the owner too, it would have to tell every coordinator, since the catalog is stalled.
That is a second kind of pending application, for every restart and every end of a silence in the fleet, and it meets the limits on applications at each failover. It has not been built or tried, and the bug is not shown to be beyond mending.

No small rule does it. An owner that doubted every retirement or relabelling that was committed across a change of relay would have to keep servers that did leave, as missing members, until an operator retired them.

Even that fix would leave the case in which the relay is cut off before the server returns. Then nobody else can know, which is the open part of [bug 212](bug-212-pending-and-refused-servers.md).
