# Bug 2192: a zone's last server died, and had no page

Found by the simulation.

**How it showed.** Seed 4 with `--hardship RULES` ended with "the dead are [s2], yet down pages for []". At some beats the alert was even clear, and coordinators wrote and removed one row in turns, dozens of times in a beat.

**Cause.** The relays of a zone in which nobody is heard take turns, and each awaits the dead for one beat. At that beat the server did not count as silent. So the coordinator forgot its targets, and their rows lapsed. No later session knew them, and the 5 s until a page without a `job` began again at each turn.

**Fix.** The targets are remembered until the server is heard or leaves. A waiting row of an alert with `or silent` does not lapse while its target is undecided.

**Test.** `PagesStartOnEvidenceTest.theLastServerOfAZoneWithAStandbyIsPagedWithItsTargets` and `UnmendedSeedsTest.aDeadServerIsPaged`.

**Cost.** Such a row stays for as long as its zone is silent.
