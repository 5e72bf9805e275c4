# Bug 2244: a short pause of an agent still made a healthy exporter seem down

Found by an independent test of the fixes of the agent. It is what remained of 1815.

**How it showed.** With a timeout of 500 ms, a pause of 0.7 s during a read gave a bounded `up` of 0.

**Cause.** `StallDetector` noticed only stalls of over a second, whatever the timeout.

**Fix.** A read is also made again after a stall of over half its timeout, if that stall is over 50 ms.

**Test.** `StallDetectorTest.aShortStallMattersOnlyToAReadWithAShortTimeout`.

**Cost.** With a timeout of under a second, the detector wakes four times in each timeout, and at most 40 times a second.
