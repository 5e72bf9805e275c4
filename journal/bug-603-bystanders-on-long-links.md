# Bug 603: answers are widened with no fault on long, lossy links

**Part of this is open.** Every answer is true.

**How it showed.** Over links of 400 ms, a ranking whose leaders keep changing was too wide at some beats. On lossy links the audit also found bystanders widened by a far coordinator's doubt, and once by servers that were called silent.

**The ranking.** Its watchlist was chosen anew only at every sixth beat, or after a beat that had been too wide. Meanwhile leaders came and went under the coarse filters of unwatched keys, and no probe fits in such a beat.
Now a ranking is planned again as soon as it has a leader that is not watched. `CostOfPrecisionTest.aRankingOfMovingValuesIsBoundedOverVeryLongLinks` shows it: run for longer, 5 of 120 beats were too wide before, and none of 400 after.
That costs a plan at each beat at which such a leader appears, on short links too.

**The silent servers** had been read or had reported over 200 ms late. If it was their relay that was held up, that was [bug 612](bug-612-late-reading-is-called-silence.md). The record does not say.

**Still open.** In the audit's last run with three breaches, each was a far coordinator whose confirmation of the catalog came after the deadline of 950 ms. All its queries were widened as `catalog_unconfirmed`,
and a fresh answer overtook the beat's better one for three of them. A confirmation is a quorum write over ZooKeeper's own TCP, where a lost packet adds at least a round trip to the 300 ms.
In the one other breach, a far zone was unheard at one coordinator at the deadline, and its answers were bounded 0.5 s later.

No answer may be bounded without the confirmation, and clients must be told by the deadline. A peer could lend its own confirmation, with the revision that it saw. That has not been built: it changes the rule on which every answer's roster rests,
and it would not help while writes are held up behind the same lost packet, as they are in the audit. `LostPacketsTest.aConfirmationThatIsHeldUpAtOneCoordinatorWidensNothing` is expected to fail.

**A ranking that needs two probes.** Seed 9110020 of `simulate --series --hardship MOVED_SERVERS,ALERTS_AND_RATIOS` failed to recover at 11d6c345. It took eight of the ten beats that are allowed for a stand-in to go.
Two beats later an unwatched key's filter overlapped the second leader. The first answers came 0.6 s after the beat, so there was time for one probe, which did not settle that key. The answer was true and `too_wide`, and a second probe bounded it 0.26 s later.
