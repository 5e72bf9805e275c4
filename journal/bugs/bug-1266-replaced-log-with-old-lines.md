# Bug 1266: the old lines of a log that replaced another were counted again

Superseded by [host-and-log-without-guesses](../host-and-log-without-guesses.md).

Found by a test of the clients and inputs, with real processes and real nginx. A part is open.

**How it showed.** The access log was trimmed by copying its last 2,000 lines to a new file, which then took its name. With no error for 10 s, `error_rate` was bounded at 12, and its alert fired.

**Cause.** A file that takes the log's name is read from its start, since after a rotation all its lines are new.

**Fix.** If that sample has more lines than nginx counted requests, by over a tenth and two more, `error_rate` is unknown for a window. The margin is for the requests that end between the reading of the status page and that of the log.

**Test.** `NginxInputTest.theOldLinesOfALogThatReplacesAnotherAreNotCountedAgain` failed before. A plain rotation under load stays known.

**Cost.** A plain rotation costs a window if the agent is held up between its two reads, in that very sample, for over a tenth of an interval.

**Still open.** Old lines within the margin count again (`oneOldLineOfALogThatReplacesAnotherIsNotCountedAgain`, which is expected to fail), and the margin grows by the requests that nginx does not log there.
Without it, many plain rotations of a busy server would be unknown. The lines' own times could tell those that are over a second old, which has not been tried.
