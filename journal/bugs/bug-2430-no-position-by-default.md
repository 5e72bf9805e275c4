# Bug 2430: outside systemd, a coordinator did not notice old catalog disks

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). Acknowledged queries vanished without a warning.

**Cause.** Only the packaged unit gave a coordinator a `state_dir`, so any other forgot at a restart how far it had read.

**Fix.** The default is a folder in the user's home. `leeway up` gives each coordinator one in its own folder.

**Test.** `CatalogCommandTest.aCoordinatorThatIsGivenNoFolderKeepsItsPositionInItsUsersHome`.

**Cost.** A coordinator writes in its user's home. If it cannot, it warns and starts with no position, since a refusal would stop clusters that ran before the upgrade.
