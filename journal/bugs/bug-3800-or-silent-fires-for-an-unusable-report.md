# Bug 3800: `or silent` fired for a server whose report had arrived

**How it showed.** At dc5469cfc, `./leeway simulate --seed 45 --hardship CHURN --hardship RULES` breaks `TrueDeadHosts`. It was one of 60 seeds, and takes another path at later commits.
The rule is `up == 0 for 0s keep_firing_for 3s or silent tolerate 1 missing`. The same evidence made `leeway_source_up` 0 for that server.

**Cause.** While the time was in doubt, the relay sent two complete digests. The first had `s2` as `unusable`, and the second as present. The second's time was not proved, so it counted without its values.
The tallies were then the first digest's, which lacked `s2`, and the reasons were the second's, which had no excuse for it. `ZoneEvidence.explain` concluded that the relay had given up on it.

**Fix.** A tally's absent members are awaited if the latest digest has any of them as present. The owner has already asked for another digest. With the fix applied to that one instant of dc5469cfc,
the trace is the same up to the wrong answers, and the seed passes.

**Wrong guesses.** That the mark `wereHeard` was lost on its way to the alert, or that the relay had left the subject out of its second digest. Setting that mark also made the seed pass, but only by changing its path 2 s earlier.

**Test.** `UnprovedDigestTest`.
