# Bug 2040: a first error counted as 0 if its counter had an old `_created`

Found by reading, in an independent test of the agent's inputs.

**How it showed.** In a test, a counter appeared at 1 with the start of its process as `_created`, and its increase was exactly 0.

**Cause.** A counter that was over five minutes old was taken to have been hidden, with no rise in the window. But a date says only when it was zero.

**Fix.** That guess is deleted. Any part of the first value may be a rise.

**Test.** `CounterReadingsTest.aFirstErrorCountsThoughItsCounterIsDatedFromTheStartOfItsProcess`.

**Cost.** An old counter that is revealed widens its rate for one window.
