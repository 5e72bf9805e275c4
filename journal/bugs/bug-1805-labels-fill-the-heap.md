# Bug 1805: a large page that failed now and then killed the daemon

Found by an independent test of the agent's inputs.

**How it showed.** With 16,000 series and one 503 in 60 reads, the daemon ran out of memory in 14 minutes.

**Cause.** A failed read emptied the parser's cache. Each chunk of the recording then held its own copy of all labels, and was charged as if it shared them.

**Fix.** A chunk takes over the equal labels of the one before, whatever the input does. The cache also outlasts a failed read.

**Test.** `RememberedWindowsTest.theRecordingHoldsOneCopyOfLabelsThatAnInputMakesAnew`.

**Cost.** One more comparison of a metric's series in every 64 scrapes.
