# Bug 1316: the simulation's judge held a waiting answer to a roster that came after it was made

Found by the simulation, seed 192.

This was a fault of the judge, and not of Leeway.

**How it showed.** An unconfirmed answer, open at both ends, had eight members where the judge wanted fourteen. Its coordinator had made it 3 ms before giving it, and had learned in between that a window of maintenance had ended.

**Cause.** The judge holds an unconfirmed answer to the roster that its coordinator knows when it gives it. Since the fix of 402, a tolerant alert's answer may wait for up to 0.8 s after it is made.

**Fix.** Such an answer may go by any roster that its coordinator knew in that time. Confirmed answers, and those of all other queries, are judged as before.

**Test.** `TrialTest.everyPromiseHoldsAndTheClusterRecovers` has that seed, and failed before.
