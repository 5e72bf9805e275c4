# Bug 2042: a dropped sample of the library took with it the note of a lost amount

Found by reading, in an independent test of the agent's inputs.

**How it showed.** In a test, a counter could not count an amount, and another instrument threw in the same sample. The rate went on as if nothing was lost.

**Cause.** An instrument tells of such a loss once, and a slow or failed sample was dropped whole.

**Fix.** `Feed.discard` still ends those metrics' windows.

**Test.** `InstrumentSamplerTest`.

**Cost.** None.
