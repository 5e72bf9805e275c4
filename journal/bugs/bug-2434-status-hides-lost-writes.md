# Bug 2434: the status did not say that the catalog had lost writes

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). It said only that every member was down, which invites emptying their folders.

**Cause.** A member that was refused looked the same as one that did not answer.

**Fix.** The first problem names the loss, and the manual's section. The members are still listed as down.

**Test.** `LostCatalogTest.theStatusSaysThatTheCatalogHasLostWrites`.

**Cost.** None.
