# Bug 1814: `error_rate` was bounded over a log with a known hole

Found by an independent test of the agent's inputs.

**How it showed.** nginx logged nothing during 25 s of failures. At the next line, a window of 40 s gave 0% for 62%.

**Cause.** Only a present stall of the log counted.

**Fix.** A stall in which nginx's own count shows requests to have ended counts until the window has passed it.

**Test.** `NginxInputTest.aHoleInTheLogLeavesTheErrorRateUnknownUntilTheWindowHasPassedIt`.

**Cost.** `error_rate` is unknown for one window after such a stall.
