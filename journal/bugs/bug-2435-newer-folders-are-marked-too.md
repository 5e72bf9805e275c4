# Bug 2435: the manual's way back to the newer folders could leave the catalog stopped

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). A coordinator that had been down during the lost writes served the old disks first, and later marked the right ones.

**Cause.** That mark is true, since the right folders lack what that coordinator wrote, which may have been acknowledged. The manual allowed for it only with `kept-*`, and there had the position deleted, which hides such a loss.

**Fix.** The manual gives the missing steps: accept that loss, and empty the folder of a member that has no newer one. The code is unchanged.

**Test.** `RollbackTest.theNewerFoldersServeOnceTheWritesToTheOldOnesAreGivenUp` follows the manual's steps with three members.

**Cost.** None.
