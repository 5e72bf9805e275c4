# Bug 2223: with a long lease, reads gave up before the next beat

Found by an independent test of the API.

**How it showed.** With a lease of 10 s, 12 of 65 fresh reads got a 503 from a healthy cluster.

**Cause.** A read waited for 3 s, whatever the beat.

**Fix.** It waits for a beat and 1.2 s, which is 3 s at the default lease.

**Test.** `ReadOrderTest.aReadThatMustWaitForTheNextBeatOutlastsALongOne`.

**Cost.** With a long lease, a read that will fail takes longer to.
