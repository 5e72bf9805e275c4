# Bug 6061: a transition that met a full disk was never recorded

Found by an independent test of the operator's tools.

**How it showed.** An alert fired while the disk was full for 8 s. For the whole incident its last transition was `clear`.

**Cause.** A transition is made once, and nothing tried a failed write again.

**Mend.** Up to 20,000 wait in memory, and are tried at each tick. To make the transition anew would have dated it late, and used up the query's rate while the disk was full.

**Test.** `RecorderTest.aTransitionThatTheDiskRefusedIsWrittenOnceItHasRoom`.

**Cost.** A few megabytes while the disk fails. They are lost if the coordinator restarts meanwhile, but for the copy on a peer.
