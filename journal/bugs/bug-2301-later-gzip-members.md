# Bug 2301: only the first member of a gzipped page was read

Found by an independent test of the agent's inputs.

**How it showed.** An exporter sent a page as two gzip members, 50 ms apart. A sum of 901 was bounded at 1, and `up` was 1.

**Cause.** Java 17's `GZIPInputStream` looks for another member only if its bytes have already come, and takes a failure between members for the end. The agent did not check a gzipped page's length.

**Fix.** `SentBody` has it always look. A page counts only if its body was read to the end, without a failure, and is as long as it said.

**Test.** `GzippedPageTest`.

**Cost.** A gzipped page with other bytes after its last member now fails.
