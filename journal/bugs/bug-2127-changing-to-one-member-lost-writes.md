# Bug 2127: the manual's steps from three members to one lost acknowledged writes

Shown on real processes by an independent test of the catalog. The same steps from one member to three never ended.

**Cause.** One folder of three is no majority, and may lack writes. The manual said to keep it, and a lone member took any folder.

**Fix.** A lone member does not serve from a larger ensemble's folder, and says what to do. The manual's way to and from one member is a backup and a restore.
To delete the folder's record still overrides the guard.

**Test.** `MembershipTest.aLoneMemberDoesNotServeFromOneFolderOfThree`, in the catalog.

**Cost.** Such a change needs a restore.
