# Bug 3420: a probe that was held named a subject that had been removed

Found by `./leeway simulate --seed 34 --large --series` at `7e770655e`. It was never released.

**How it showed.** A relay refused a probe for "an unknown subject", which ends its link.

**Cause.** The probes of one instant had just come to be gathered for 15 ms. A request took its subject's number when it was chosen, and a plan that was sent meanwhile removed the subject.

**Fix.** `ProbePlanner` looks the numbers up when it sends, and leaves out the subjects that have gone.

**Test.** `ProbePlannerTest.aSubjectThatLeavesWhileItsProbeWaitsIsNotAskedFor`.
