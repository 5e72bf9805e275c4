# Bug 1361: a relabelled server's spike fired the alert of its old labels

Found by a test of the fix of [bug 811](bug-811-later-applicants.md), with real processes.

**How it showed.** A server restarted in another pool, and spiked before the beat that moved it. Watchers of the old pool's alert were given a notice that it was certainly firing. No page was sent.

**Cause.** The fix of 811 kept such a server's gauges out of the evidence, but the relay still followed them between beats, under the labels of its entry.

**Fix.** The relay makes the same check before it follows a move or a report for estimates and notices. It still compares each move with the server's range, so a spike beyond that is marked as before.

**Test.** `RelabelledServerTest.itsSpikesMakeNoticesOnlyUnderItsNewLabels` fails without the fix. `aSpikeThatMakesNoNoticeStillShowsThatItHasLeftItsRange` guards the mark.

**Cost.** Until the roster has its new labels, the server's spikes make no notice, even in a query that names none of the labels that changed. That is a beat or two, or as long as the catalog is down.
It is a missing member of those queries at those beats, and its peaks were already left out. As with 811, the relay and its owner need version 6.

**Attack.** An independent test saw no wrong notice in 246 relabellings.
