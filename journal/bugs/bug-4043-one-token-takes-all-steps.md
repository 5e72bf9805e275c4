# Bug 4043: one token can take all the room for steps

**Symptom.** After one token has put twelve costly windows, another token's first is refused with `no room`.

**Cause.** `Steps.problemWith` adds up all windows, whoever owns them. Memory and time have a share for each token.

**Open.** A share of a half would halve the 5,000 groups of a cluster with one user, unless the limits grow. `StepRoomTest` has the case.
