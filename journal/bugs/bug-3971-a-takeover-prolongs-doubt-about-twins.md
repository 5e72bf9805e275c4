# Bug 3971: a takeover prolongs the doubt about a twin that has stopped

It is open. Answers are true, but widened for `duplicate_source` for up to four leases more. This broke `Recovery` at 1e54ce065:

    ./leeway simulate --seed 2087 --hardship CUT_REGIONS,CHURN,MOVED_SERVERS,CHANGING_SETTINGS

**Cause.** The relay last heard twins at 30.1 s, under a lease of 9 s, so its doubt was to end at 48.1 s, though the lease became 2 s at once. At 47.6 s the standby took over for its better clock.
`Twins` names ids and no times, so it began a whole doubt of its own, as if twins had just been heard.

**Why it is not mended.** Each part is needed for a true answer. A twin may keep the old lease until its next report, so a shorter lease cannot shorten the doubt. A new relay hears a twin only after that has greeted it,
so it cannot just take over the time that was left. To put off a takeover while a zone has twins would leave a zone with lasting twins on a poor clock.
`Twins` could say for how many beats of its own lease each twin has been unheard, and the heir could then doubt it for less.

**Test.** `SharedIdTest.aTakeoverDoesNotProlongTheDoubtAboutATwinThatHasStopped` is expected to fail. It passes without the takeover.

**Weighed again.** The heir could doubt for the share of its four leases that the old relay had left. But in the test the twin has missed only one beat of its own lease, just as a living twin that lost one report would have, and the heir would then count one of the two.
`Twins` could carry the twins' addresses, for the heir to ask. But a standby may be unable to reach an agent that has not greeted it. Either would trade 8 s of true answers for a rare wrong one.
