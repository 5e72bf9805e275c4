# Bug 1685: questions were never asked of a full fleet

**Open.** Questions were never asked of 60,000 real servers. Of 400 that were asked of 300, the first 60 were still warming up: ask those again.

Found by a review of the documents and the journal. [questions](../questions.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show. No command here asks real processes questions at that size.
The journal has no command or seed for the run with 300 servers, so its 60 answers cannot be repeated either.
