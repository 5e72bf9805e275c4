# Bug 4102: a twin's profile displaced its reports, and one answer was bounded

**How it showed.** With security on and no fault, three servers each got a twin with the same key and labels. Their sums were `duplicate_source` for three beats, then bounded at one agent's value for one beat, and then `duplicate_source` again.
That struck one or two of the three in each of five runs. The simulation has no keys, so no seed could show it.

**Cause.** A relay has one session with an id, so twins are challenged in turn, and an agent then repeats only its last datagram. A new twin follows each report with a part of its profile, so only that arrived. The relay ignored a part
from a run that was not its current one, and the twin sent it again at every beat. The doubt ran out after two leases, a beat before the twin gave up and said hello. This is from reading, and the fix bears it out.

**Wrong guess.** That the record had passed to the twin.

**Fix.** A part of a profile shows a twin, as a report does. In two runs since, none of the six sums was bounded.

**What is left.** `FailingInputs` and `BudgetShare` name no run, but go on timers of their own and not after each report. They were not tried.

**Test.** `SharedIdTest.aTwinOfWhichOnlyTheProfileArrivesIsStillATwin`.
