# Bug 3972: a relay that returns takes a lone agent for a twin

It is open. Answers are true, but widened for `duplicate_source` for two leases. Seed 1084 with `CUT_REGIONS` and `CHURN` showed it once, and has taken another path since.
At e913d2fc1, `./leeway simulate --seed 3972029 --series --hardship RULES,CUT_REGIONS` fails alike, just after a relay returns. Its trace does not show that the relay served the twin, so it may have another cause.

**Cause.** The last run that the relay heard while it served was the twin, so it took the original to be replaced. It then stood by for 14 s, and the twin ended. When it took over again the original spoke,
and `TwinDetector` takes a replaced run that speaks for a twin, however long ago it was replaced.

**Wrong guess.** That any standby would do it. A standby notes no runs there, so the relay must have served.

**A possible fix.** At a takeover, forget the runs that were replaced over two leases ago, and `SourceState.previous`. The relay would then know as much as one that has restarted.
That removes a defence against a wrong answer, so it needs a sweep of seeds with twins first.

**Test.** `ReturningRelayTest.aRelayThatLastServedATwinLongAgoDoubtsNobodyOnItsReturn` is expected to fail.
