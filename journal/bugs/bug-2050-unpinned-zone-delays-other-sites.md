# Bug 2050: a failing zone without pins delays the queries of other sites

**Open.** While a relay keeps reconnecting and never reports, queries of other sites lose some of their answers between beats. Pin each zone's site.

Found by a review of eased checks. A query waits for the list of every zone whose pins allow it a member. Default pins would mend it, as for [bug 1611](bug-1611-late-list-is-not-awaited.md).

**Test.** `HostileRelayTest.norDoesOneOfAZoneWithoutPins` is expected to fail.
