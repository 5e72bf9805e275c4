# Bug 1899: healthy servers were called silent

Found by an independent test of the console.

**How it showed.** With one server dead and 599 warming up, the console called all of them silent and advised retiring them.

**Cause.** An answer gave only the gravest reason, and the first names whatever their reason.

**Fix.** An answer whose missing members differ has `missing_reasons`. The console names the servers of each, and says whom its advice is for. The history keeps only a count, and the console says that the reason may not hold for all of it.

**Test.** In `console.test.js`, "servers that are warming up are not called silent".

**Cost.** One more pass over the missing members when an answer is encoded. That was not timed.
