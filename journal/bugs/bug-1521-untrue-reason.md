# Bug 1521: an answer gives an untrue reason

**Open.** In a failover or an overload, an answer can give an untrue `reason` for up to three beats, such as `warming_up` for a zone that is only late. Its interval is true. Act on `act_on`, and not on one beat's reason.

Found by [the audit](../check-of-the-release.md), at seed 18004.

**Attempt.** `FirstAnswersAfterAChangeTest.noneOfAnOldQueryIsWarmingUpAfterAFailover` kills the active relay at eight phases of a beat, and passes. So no test shows the bug yet, and no fix has been tried.
