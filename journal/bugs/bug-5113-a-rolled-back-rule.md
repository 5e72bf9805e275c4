# Bug 5113: a rule that was rolled back could not fire

**Found by** an independent test of windows.

**Symptom.** An edit was undone after 100 s, and the alert was unknown while its condition held.

**Cause.** The time between the earlier steps and the new beginning was made a gap, which was meant for restores, and it was over half of the window.

**Mend.** That time is a hole, which widens the interval and uses up no tolerance. A restore now gives back the date from which steps are owed, so its outage is still a gap.

**Cost.** After a restore of a backup that has no such dates, the outage is a hole too.

**Test.** `WindowEditsTest.aRuleThatIsRolledBackFiresButIsNotBoundedAcrossTheTimeBetween`.
