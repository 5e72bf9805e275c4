# Bug 2761: putting a dead holder in maintenance paged its `absent`

Found in the simulator, while reading the fix of [bug 2630](bug-2630-former-holders-hold-back-an-absent.md), and then shown on real processes.

**How it showed.** The only server with a series died, and its `absent` was unknown. Once that server was put in maintenance, a rule with no `for` and no tolerance paged at once. If the coordinators had restarted since the death, any rule paged, and went on firing.

**Cause.** Nothing kept the rule unknown until the relay had said that the server was the holder. After a restart, a server that entered maintenance counted only if it had the series at about the time of the restart.

**Fix.** When a missing server enters maintenance, its record is awaited. After a restart it counts if it still had the series when it was last heard, until another is found to have had them later.

**Tests.** `absent-of-a-silent-holder.test` and `QueryScriptsTest.anAbsentWithNoWaitDoesNotPageAsItsSilentHolderEntersMaintenance` failed before.

**Cost.** An `absent` that has no series is unknown for a beat when a missing server enters maintenance, and for at most 15 s if a relay does not reply.
