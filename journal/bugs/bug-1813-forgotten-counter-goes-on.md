# Bug 1813: an OTLP counter that returned with a new start went on from its old total

Found by an independent test of the agent's inputs.

**How it showed.** A service with 40 errors restarted, and counted 50 after `forget_after`. The increase was bounded at 10.

**Cause.** The input had forgotten the start time, while the window remembered the total.

**Fix.** A feed says after how long it forgets. A counter that was away for longer counts as both reset and not. Keeping the start for as long as any window may need it would have taken memory for 52 days.

**Test.** `OtlpTest.aCounterThatReturnsAfterItWasForgottenMayHaveStartedAgain`.

**Cost.** Such a rate is wide for one window.
