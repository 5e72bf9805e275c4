# Bug 1203: one restart early in a wide incident left its pages open

*Replaced by [pages](../pages.md).*

Found by a test of the fix of [bug 402](bug-402-silence-resolves-a-page.md), with real processes.

**How it showed.** 300 tolerant alerts fired at once, with 100 servers long dead. One of three coordinators was restarted a second later. After the incident 273 alerts stayed unknown, and their pages active.

**The cause.** Their lists took seconds to write, so each coordinator had marked them. Only a mark's writer could lift it while a member was missing.

**The fix.** A coordinator that has seen a slot fire, at the mark's instant or later, lifts that slot once its own episodes are written.

**The test.** `FiringRacesTest.aCoordinatorThatSawTheFiringTooLiftsTheMarkOfOneThatHasStopped`.

**The cost.** That coordinator's list may excuse a server that only the writer had heard. If the writer stops before its own list is written, that server is overlooked, as it was before there were marks.
The next test of that class shows it, as an expected failure of bug 402. A digest of the missing members in the mark could tell the two apart, and was not tried.

A mark still stays if its writer stops and no other process sees the firing, as when a sole coordinator restarts and the fault ends meanwhile. The alert is then unknown until it is clear with no member missing, or is changed.
That is open, since a server that was dead before the firing is promised to hold nothing up. `FiringRacesTest.aServerThatWasDeadBeforeAMarkedFiringHoldsNothingUp` is expected to fail.

**A second attack.** One restart of three left no alert unknown, in three runs of 300 to 1,500 alerts. But a rolling restart of all three that began 4 s into an incident, whose server recovered meanwhile, left 683 and 298 of 1,000 unknown.
The restart of a sole coordinator left 21 of 30, and 282 of 300 with the catalog on loopback. Without the fix of 402 all four runs cleared every alert. So did a rolling restart with it, if that began 24 s into the incident or the catalog was on loopback.
Killing all three at once left 273 of 300 unknown, with that fix or without.

**Test today.** `FiringRacesTest.aCoordinatorThatSawTheFiringTooKeepsTheListsOfOneThatHasStopped` and `FiringRacesTest.aServerThatWasDeadBeforeAFiringHoldsNothingUp`.
