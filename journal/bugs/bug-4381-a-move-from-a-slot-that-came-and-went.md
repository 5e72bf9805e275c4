# Bug 4381: a move from a new position threw an exception

**Symptom.** `simulate --seed 392 --no-churn`, which is part of `TrialTest`, threw an `ArrayIndexOutOfBoundsException` in `ZoneMoves`.

**Cause.** A move is checked against the number of positions that its session has, which never falls. `ZoneMoves` made room for them only when the plan's version of the zone differed from the one that it last saw.
So it had too little when the session had gained a position and that version was the same, as it is after a change that was taken back.

**Mend.** It makes room whenever the session's number of positions has changed.
