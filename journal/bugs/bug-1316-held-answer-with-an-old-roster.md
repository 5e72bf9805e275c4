# Bug 1316: a waiting answer left with members that its coordinator knew to be out of date

Found by the simulation, seed 192.

**How it showed.** An unconfirmed answer, open at both ends, had eight members of fourteen. Its coordinator had made it 3 ms before giving it, and had learned in between that a window of maintenance had ended. No release had it.

**Cause.** An unconfirmed answer is unavailable if its roster is known to be out of date. That was checked only as it was made, and since the fix of 402 a tolerant alert's answer may wait afterwards.

**Fix.** A change of the roster makes each waiting unconfirmed answer unavailable.

**Test.** `TrialTest.everyPromiseHoldsAndTheClusterRecovers` has that seed, and fails without the fix. Its judge was at first taken to be wrong, and eased. That was undone once this fix had been found.

**Cost.** Such an answer names no members. Its alert was unknown already.
