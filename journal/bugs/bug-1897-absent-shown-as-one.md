# Bug 1897: a clear `absent` was shown as 1

Found by an independent test of the console.

**How it showed.** *Ask* gave a bounded 1 for a metric that every server has.

**Cause.** A condition's answer has the value that it would have if it held, and the console showed it.

**Fix.** No view gives a value or a band for an `absent` that is not firing.

**Test.** In `console.test.js`, "an absent that does not hold has no value".

**Cost.** None.
