# Bug 1684: no cluster has run on a real chronyd

**Open.** No cluster has run on a real chronyd, and no test steps a real clock. Try it on a few servers first.

Found by a review of the documents and the journal. [covers-and-clocks](../covers-and-clocks.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show. It takes a machine whose clock may be changed.
