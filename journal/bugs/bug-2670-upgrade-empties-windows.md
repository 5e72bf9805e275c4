# Bug 2670: a rate was unavailable after its agents were upgraded

**Open.** An agent that is upgraded from a build as old as 149041e4 is missing from rates for a whole window, even with `state_dir`. A quick rollout can so make them unavailable. No answer is wrong.

Found by [the audit of the final code](../audit-with-restored-checks.md#the-final-code).

**How it showed.** Three agents were stopped cleanly and upgraded in turn. Each was then `warming_up` in a rate over 60 s, which was still unavailable 36 s after the last, and bounded after 60 s.

**Cause.** By reading only: the old build's checkpoint does not say whether its run stopped cleanly, and `CheckpointFile` now lets windows go on only after a clean stop. That is the safe choice, but the manual's steps for an upgrade do not warn of it.

**Test.** It has no small test. `testing/audit/run --seed 25902 --only moves --old DIR` showed it, with a build of 149041e4 in `DIR`.
