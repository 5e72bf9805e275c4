# Bug 5108 and 5156: a restore hid steps, or the outage before it

Found by independent tests of windows and of the operator's tools.

**How it showed.** A disk that was slow at a restore hid the steps from before it, and ended their pages (5108). A restored window was bounded across the time in which no coordinator ran (5156).

**Cause.** A restore dated each window anew, and looked for earlier steps only once. The time between counted as before the window began.

**Mend.** [A backup has each window's date](../whole-backups.md), and [every step that exists is read](../shares-and-eras.md). Time after a step that has none is a hole.

**Test.** Neither has a test of its own. Both runs on real processes showed the fault before these mends, and are clean after them.

**Cost.** Those entries give it.
