# Bug 2044: a young server lost its long partial rate at a restart

Found by an independent test of the agent's inputs.

**How it showed.** A rate over 25 minutes came 241 s later than without `allow partial windows`.

**Cause.** No partial window was saved.

**Fix.** One without an offset is saved, and goes on filling.

**Test.** `LostSamplesTest.aRateThatIsStillPartialKeepsItsSamplesThroughARestart`.

**Cost.** None.
