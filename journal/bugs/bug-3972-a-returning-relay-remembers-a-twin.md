# Bug 3972: a relay that returns takes a lone agent for a twin

Answers were true, but widened for `duplicate_source` for two leases. Seed 1084 with `CUT_REGIONS` and `CHURN` showed it once, and has taken another path since.
At e913d2fc1, `./leeway simulate --seed 3972029 --series --hardship RULES,CUT_REGIONS` fails alike, just after a relay returns. Its trace does not show that the relay served the twin, so it may have another cause.

**Cause.** The last run that the relay heard while it served was the twin, so it took the original to be replaced. It then stood by for 14 s, and the twin ended. When it took over again the original spoke,
and `TwinDetector` takes a replaced run that speaks for a twin, however long ago it was replaced.

**Wrong guess.** That any standby would do it. A standby notes no runs there, so the relay must have served.

**Fix.** A relay that takes over, and has not heard an id for two leases, forgets which of its runs had replaced which. It then knows as much as one that has restarted, and is told of living twins by the relay before it.
The test is of the id's silence and not of the replacement's age, so a relay that is away only for a beat or two forgets nothing.

**Test.** `ReturningRelayTest.aRelayThatLastServedATwinLongAgoDoubtsNobodyOnItsReturn`.
