# Bug 4043: one token can take all the room for steps

**Symptom.** After one token has put twelve costly windows, another token's first is refused with `no room`.

**Cause.** `Steps.problemWith` adds up all windows, whoever owns them. Memory and time have a share for each token.

**Mend.** A token that is not an admin's may take four fifths of what the others leave, so some room is left however many tokens are greedy. A half, as for memory and time, would have halved the 5,000 groups of a cluster with one user.
Steps that several tokens read count for the one that puts the query, and otherwise for their last reader. `StepRoomTest` has the case.
