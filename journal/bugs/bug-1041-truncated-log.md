# Bug 1041: a truncation of the access log hid failed requests

Superseded by [host-and-log-without-guesses](../host-and-log-without-guesses.md).

**How it showed.** Found by a test of the agent's inputs, with real processes. 300 responses of 500 came just before logrotate's `copytruncate`. The true `error_rate` was 37.5, and it was bounded at 0 with its alert clear.

**Cause.** `LogTail` went back to the start of a file that had shrunk, and told nobody that the lines since its last read were gone. It did not notice a file that had already grown past its position again.

**Fix.** It counts truncations, which it also finds by comparing the 4 KiB before its position with what it read. `error_rate` is unknown for a window after each.

**Test.** `NginxInputTest.aTruncationLeavesTheErrorRateUnknownForAWindow` failed before, for a log that is shorter, as long and longer.

**Cost.** Each `copytruncate` makes `error_rate` unknown for a window. Rotation by renaming loses nothing.

**Attack.** A log that is empty at one sample, and is written, truncated and written again before the next, looks like one that was only written. The agent's own requests keep the log from being empty, unless they are not logged.

## A log that was empty

**How it showed.** That case gave a bounded 0 for 50. Found by reading, during the first fix.

**Fix.** A log that was empty at the last sample must show exactly the requests that nginx says have ended since: those that it has counted, less those that it is reading or writing. Otherwise `error_rate` is unknown for a window.
A log is excused while the one that it replaced is still followed, which is for a minute after a renaming.

**Tests.** `NginxInputTest.aTruncationOfALogThatWasEmptyHidesNoFailure` and `aRequestThatWasUnderWayIsMissedFromAnEmptyLogOnceItHasEnded` failed before. With real nginx, 20 lost failures gave a bounded 0 before and are now unknown, and an empty log that lost nothing gave the true 50.

**Cost.** The first lines of an empty log can make `error_rate` unknown for a window though none was lost, if other requests are not logged there, or one ends between the reading of the status page and that of the log.

## Why the rest cannot be mended

A log can be truncated within a minute of replacing another, and before the agent has read a line of it (`aTruncationJustAfterARenamingHidesNoFailure`, which is expected to fail).
The files are then as after a renaming alone. Only nginx's count differs, and that also has the requests that it logs elsewhere or not at all, and those that end between the agent's two reads.
So a busy server's count seldom matches, and to be cautious would make `error_rate` unknown after the plain renaming that is promised to lose nothing.
For the same reason, lost lines go unseen if exactly as many requests end between those two reads.

## A review of the argument

It had a second independent review. **It is sound for a loss of a few lines. For a large loss one fix is left to try.** In the minute after a renaming, the lines of both logs could be held against nginx's count with a margin, as [bug 1266](bug-1266-replaced-log-with-old-lines.md) does for too many lines.
To do that only where the count matched before the renaming would spare the servers that log some requests elsewhere.
