# Bug 2050: a failing zone without pins delays the queries of other sites

While a relay kept reconnecting and never reported, queries of other sites lost some of their answers between beats.

Found by a review of eased checks.

**Cause.** Each instant waited anew for every zone's list, so a beat overtook the last instant before it.

**Fix.** Members change only at a beat, so the wait ends when that beat's lists are due.

**Test.** `HostileRelayTest.norDoesOneOfAZoneWithoutPins`.
