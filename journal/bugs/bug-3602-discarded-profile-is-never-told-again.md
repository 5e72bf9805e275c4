# Bug 3602: an owner discarded a profile, and the relay never told it again

Found by `KnownMetrics`, in `leeway simulate --seed 3 --series --hardship OVERLOAD` at commit 193ffc3dd.

**How it showed.** Two servers reported for 45 s with none of their metrics in the catalog. Had one died, its queries need not have missed it. The overload and the shedding were the first suspects, and only made the time.

**Cause.** Both had joined by an amendment. Their owner dropped them from it, and in the same millisecond began a session whose roster still had them. The relay told their profiles, which the owner discarded, since its latest roster lacked them.
The catalog recorded both 4 ms later. So the relay never saw them leave, and it tells a profile only once while a server keeps a slot.

**Fix.** A relay tells a server's profile again whenever it learns that the catalog has recorded the server. With that rule in force from just that moment, the seed passed at that commit.

**Failed test.** To retire a running server as its profile changed did not show the bug at any of four timings. Most likely its relay always sees that gap.

**Test.** `ProfilesTest.aDiscardedProfileIsToldAgainWhenItsServerIsRecorded`.

**Cost.** One more profile for a server that is recorded when it already has a slot, as after a restart or an outage of the catalog.
