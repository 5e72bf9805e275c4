# Bug 2081: a confirmation outlived its page

Found by an independent test of the console.

**How it showed.** After Back, the confirmation of *Delete* stood over another query's page.

**Cause.** Only the editor closed when the address changed.

**Fix.** The confirmation does too.

**Test.** In `console.test.js`, "a confirmation closes when the browser goes back".

**Cost.** None.
