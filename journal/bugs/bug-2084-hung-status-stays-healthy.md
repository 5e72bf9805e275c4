# Bug 2084: a hung status left the cluster healthy and safe

Found by an independent test of the console.

**How it showed.** *Cluster* kept its verdicts until the request timed out.

**Cause.** A status was current until the next had failed.

**Fix.** Once the next is 1.5 s late, health is "out of date" and no restart is called safe.

**Test.** In `console.test.js`, "a status that hangs leaves nothing healthy or safe".

**Cost.** None.
