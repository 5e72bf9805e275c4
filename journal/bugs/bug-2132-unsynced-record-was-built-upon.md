# Bug 2132: a restarted member built on a record that it had never synced

Shown on real processes by an independent test of the catalog. One sync failed on a follower, which restarted and served. After a later loss of power its log had a gap, it could not start, and the others waited for it.

**Cause.** A log's end that read as sound from the cache was not synced, and the next run began a new file.

**Fix.** A starting member writes its last log again, and syncs it. A sync alone would not do, since Linux takes the pages of a failed one for clean.

**Test.** `PowerLossIT.aLogThatAMemberHasStartedFromOutlastsALossOfPower`.

**Cost.** Each start writes one log file again.
