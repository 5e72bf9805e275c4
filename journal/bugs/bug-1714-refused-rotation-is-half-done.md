# Bug 1714: a refused `keys rotate add` had changed half of the keys

Shown on real processes by an independent test of the operator's tools.

**Cause.** The step wrote each key as it went, and a zone in its own rotation refused it half way.

**Fix.** Every key takes the step in memory before anything is written, and a refusal names its zone.

**Test.** `AuthorityTest.aRefusedStepOfARotationChangesNothing`.
