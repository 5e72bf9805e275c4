# Bug 1892: a new query silently replaced another

Found by an independent test of the console.

**How it showed.** *New query* with an id that was taken overwrote that alert, with its labels and annotations.

**Cause.** The editor took whatever the console's list held at the moment of saving for the version that the user had seen.

**Fix.** It asks first, and names what would be lost. The write replaces only the version that the question showed. The older test of such a replacement now confirms it.

**Test.** In `console.test.js`, "a new query asks before it replaces another, and spares a later version".

**Cost.** One more click to replace a query.
