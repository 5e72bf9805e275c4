# Bug 5002: the history gave summaries beside the answers that they summed up

Found by an independent check of a record against the promises.

**How it showed.** After a coordinator's pause, `/history` listed a minute's answers and its summary too.

**Cause.** A summary was dropped only if earlier points covered all of it. The manual had come to state that.

**Mend.** A summary is cut around every finer point of the same status, as it already was around better ones.

**Test.** `RecallTest`.

**Cost.** None.
