# Bug 1520: a catalog member hung for good when its leader was killed

Seen once, by the audit. No stack was taken.

**Cause.** Not proved. [1701](bug-1701-follower-hangs-on-a-lost-leader.md) has the same symptom, and is mended. No plain kill has hung a member since.

**Fix.** A member that has hung for a minute, for whatever cause, logs its stacks and exits (`Watchdog`). Stopping waits at most 20 s for the server.

**Test.** `WatchdogTest`.

**Cost.** An idle member asks the others for their status every 5 s. One that has restarted waits for any other that is away.
