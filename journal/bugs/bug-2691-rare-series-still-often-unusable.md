# Bug 2691: alerts on a rare series are often unusable while servers come and go

**Open.** With 12,000 servers that come and go, tolerant alerts on a rare series, such as one customer's, were usable for only 78 to 85% of the time. No remedy has been tried.

Found by [a measurement of the final code](../cost-of-the-fixes.md), `8b587f37`. At `149041e4` they were 100% usable. It is probably what remains of [bug 2620](bug-2620-new-servers-inherit-a-loss.md), but has not been traced.

**Test.** `RecordedHoldersTest.serversThatJoinAsHoldersStopAreNotBlamed` is expected to fail. It shows one way in which this happens. `./leeway bench --series --living --sources 12000 --queries 5000 --seed 44014 --seconds 30 --warmup 50` showed it in all three runs.
