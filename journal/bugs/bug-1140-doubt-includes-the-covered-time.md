# Bug 1140: the audit took the time that a reading covers for doubt

Found by the audit: the storm of seed 9205, and again the drills of seed 9301.

**How it showed.** `doubt_recovers` failed for 297 of 298 agents in the drills, at 17.7 to 26.9 ms against 12. No answer was wrong.

**Cause.** The check measured an agent's doubt about the time by the span of its readings. Since the [fix of bug 210](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms), every reading also covers the 15 ms before its instant. Without those, all 298 were within 12 ms.

**Fix and test.** The check has been replaced by one that takes off the 15 ms (e005fab7), and its forgery is an agent that is 10 ms in doubt on either side of them.

**An independent review.** It holds the doubt itself to the same 12 ms. But it allows a reading to span 27 ms, and in the last ten beats values now rest for 40 ms before a beat, where they rested for 25.
So `everything_recovers` asks less than it did, by exactly what the fix of bug 210 costs.
