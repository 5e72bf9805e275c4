# Bug 1602: old disks on most members lose acknowledged writes without a warning

**Open.** Acknowledged writes can vanish without a warning if most catalog members come back on old disks at once, or a member's machine is rolled back while it runs. Never restore a member from a snapshot of its disk or memory: start it with an empty folder.

Shown on real processes by an independent test of the catalog.

**Cause.** Every disk that had the write has lost it. With the coordinators restarted too, each file and process is as it would be had the write never been made.
So no rule can tell the two apart, short of a record outside the cluster. A coordinator that kept running notices, and exits.

**What is left to try.** Coordinators and relays keep nothing on disk, so they are witnesses only while they run, and a relay knows no index of the log. A coordinator that notices could save a backup of its copy before it exits,
or each could keep its last index in a file. Either needs a folder for coordinators, and neither has been tried. The same goes for the rest of bugs 1601 and 1603.

**Test.** `MembershipTest.membersNoticeThatMostFoldersAreOld` is expected to fail.
