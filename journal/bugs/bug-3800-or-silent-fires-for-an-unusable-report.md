# Bug 3800: `or silent` fired for a server whose report had arrived and could not be used

It is open, and has not been traced.

**How it showed.** At dc5469cfc, `./leeway simulate --seed 45 --hardship CHURN --hardship RULES` breaks `TrueDeadHosts`. It was one of 60 seeds. The rule is `up == 0 for 0s keep_firing_for 3s or silent tolerate 1 missing`.
The seed takes another path at cdcffc1eb and at 468256faa, and passes there, so there is no test yet.

**What the trace shows.** The relay of `s2` had several of its reports for the beat, while the time was in doubt by up to a second. It sent two complete digests, which arrived together.
The first has `s2` as `unusable`, and the second as present. The answer that followed had `s2` as missing and firing, where the two before had it as unknown. A twin was in the same zone.

**Where to look.** `ZoneEvidence.explain` marks such a server as heard, and `Silence.silentAmong` leaves those out. So the mark may be lost between them, or the firing may have another ground. `Attendance` may also be wrong about what the relay heard in time.
