# Bug 6700: a metric that `keep` or `drop` left out was unknown for good

Found by an independent test of the mend of [bug 5252](bug-5252-keep-hid-a-failure.md), which caused it. A server kept only `node_load1`, and had a `tmpfs` that could not be read. It was missing from `min(node_filesystem_avail_bytes)` for good, though it could give no such series.

**Cause.** A flag that was left out had begun to count. All that its collector or device could own was then unknown, whether or not the filter would have let it through.

**Fix.** `ExporterHealth` doubts a metric only if the filter may keep the failed part's series of it.

**Failed attempt.** The first version also put the empty name through the filter. `Feed.isUnreadFor` asks about that name, so a server in doubt became a missing one.

**Cost.** If the failure ends, a window of such a metric can still be unknown on that server for its length, since a `Loss` has only patterns of names.

**Test.** `LargePageTest.aFailureLeavesUnknownOnlyWhatTheFilterWouldKeep`.
