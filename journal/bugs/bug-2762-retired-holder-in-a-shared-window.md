# Bug 2762: an `absent` did not page when its holder was retired from a window that others shared

**Mended.** [Profiles](../profiles.md) say which server of a window was the holder, and go when it is retired. The rest of this entry tells of the earlier fix.

Found by an independent test of restarts and restores, with real processes. It is the rest of [bug 2735](bug-2735-bystanders-maintenance-holds-back-absent.md).

**Cause.** Every server whose maintenance began as the series went stayed a suspect, even once the relays had named the holder.

**Fix.** When as many holders are found in maintenance as were last counted, the others no longer count.

**Why the rest stays.** The catalog records any one server of the window. A restarted coordinator has no count of the holders, so a holder that a relay names may be a former one, and the recorded server the last. No fix of this was tried in code.

**Tests.** `QueryScriptsTest.anAbsentFiresIfItsHolderIsRetiredFromASharedWindow` failed before. `anAbsentFiresIfItsHolderIsRetiredFromASharedWindowAfterARestart` is expected to fail.

**Cost.** None was found.
