# Bug 3981: `leeway apply` waited 2 s for each pending change

**Symptom.** During a cut, eight changes of a region's queries took 19.7 s on real processes, so a thousand would have taken over half an hour.

**Cause.** Each write waited for its acknowledgement until it was given up, and a plan makes its writes one at a time.

**Mend.** Once a write of a plan has waited in vain, the plan's other writes do not wait while that one is pending. `leeway apply` already asked at its end which of them still are.
A header from the client would have done too, but would have needed a change of the API and of each client. `PendingWritesTest` has it.
