# Bug 1202: the held firings of bug 402 lost short pages of groups

Found by a test of the fix of [bug 402](bug-402-silence-resolves-a-page.md), with real processes.

**How it showed.** With the catalog 300 ms away, a fault of 0.45 s moved through four sites. A tolerant alert with `by` and `every 300ms` had 31 to 34 pages for 40 faults, and its strict twin had 40.

**The causes.** There were two.

- An answer was given just before the one that ended its firing, if its instant had been answered again after a probe. The end was as late as the second answer of that instant, which had hardly waited.
- The recorder could end an episode while its firing was still held, and no page is sent for an episode that has ended.

**The fix.** An end is as late as the longest wait of the last 0.9 s, up to 0.8 s. A coordinator ends no tolerant alert's episode before it has given an answer later than that episode's last firing.

**The tests.** `HeldFiringsTest.soIsOneThatIsAnsweredAgainJustBeforeItsEnd` and `FiringRacesTest.aFiringThatIsStillHeldWhenItsEndIsKnownIsPaged`.
With the second rule alone the original script had 33 to 36 pages. With both it had every page, for one to three coordinators and a catalog 300 or 400 ms away. With several coordinators a page was now and then started twice, as one of the strict twin's was.

**The cost.** The end of such an episode is written up to 0.8 s later.

**Not tried.** A coordinator that never saw a firing can end its episode while the only one that did still holds the answer. That takes a second write within the wait, and no run has shown it.

**Test today.** `FiringRacesTest.aFiringThatIsStillUnwrittenWhenItsEndIsKnownIsPaged`.
