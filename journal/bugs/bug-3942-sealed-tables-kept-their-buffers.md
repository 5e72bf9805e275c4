# Bug 3942: each sealed table of the history kept its write buffer

**Mended.** Found by [an hour of churn](../pacing-by-time.md#an-hour-of-churn), in which each coordinator's live heap grew by 0.2 MB a minute.

**Cause.** `CheckedFile.flush` emptied its buffer and kept the array. A table is sealed every two minutes, and stays open for as long as its beats are kept.
A dump of the heap had 11.4 MB in the buffers of 32 tables.

**Fix.** A flush lets the buffer go.

**Test.** `CheckedFileTest`.
