# Bug 2050: a failing zone without pins delays the queries of other sites

While a relay kept reconnecting and never reported, queries of other sites lost some of their answers between beats.

Found by a review of eased checks.

**Cause.** Each instant waited anew for every zone's list, so a beat overtook the last instant before it.

**Fix.** A zone whose list of the last beat is overdue is not awaited anew. Ending the wait for all zones caused [bug 2260](bug-2260-fresh-answer-leaves-out-a-new-server.md).

**Test.** `HostileRelayTest.norDoesOneOfAZoneWithoutPins`.
