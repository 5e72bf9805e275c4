# Bug 1664: three queries stayed too wide under 40 ms of jitter

**Open.** On a network with tens of milliseconds of jitter, a tight query may stay `too_wide`. Its interval is true. Loosen its bound.

Found by a recording of clients' requests under faults; see [the check of the release](../check-of-the-release.md).

**Cause.** It is not known, and may be that of bug 1655.

**Test.** None of its own. It has been seen only on real processes.
