# Bug 1041: a truncation of the access log hid failed requests

**How it showed.** Found by a tester of the agent's inputs, with real processes. 300 responses of 500 came just before logrotate's `copytruncate`. The true `error_rate` was 37.5, and it was bounded at 0 with its alert clear.

**Cause.** `LogTail` went back to the start of a file that had shrunk, and told nobody that the lines since its last read were gone. It did not notice a file that had already grown past its position again.

**Fix.** It counts truncations, which it also finds by comparing the 4 KiB before its position with what it read. `error_rate` is unknown for a window after each.

**Test.** `NginxInputTest.aTruncationLeavesTheErrorRateUnknownForAWindow` failed before, for a log that is shorter, as long and longer.

**Cost.** Each `copytruncate` makes `error_rate` unknown for a window. Rotation by renaming loses nothing.

**Attack.** A log that is empty at one sample, and is written, truncated and written again before the next, looks like one that was only written. The agent's own requests keep the log from being empty, unless they are not logged.

**Still open.** That case gives a bounded 0 for 50, and `NginxInputTest.aTruncationOfALogThatWasEmptyHidesNoFailure` is expected to fail. A review weighed two fixes, and built neither.
To distrust the first lines of every empty log would make `error_rate` unknown after rotations by renaming too. To compare the lines with nginx's count of requests is not exact, since a request is counted when it begins and logged when it ends.
