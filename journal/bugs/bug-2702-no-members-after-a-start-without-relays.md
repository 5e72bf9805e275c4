# Bug 2702: after a start with no relay, answers named no missing server

Found by running the coordinator's tests again and again.

**How it showed.** `SharedReadOrderTest` gave up waiting in two of five runs. Its answer was `unavailable` with no members at all, beat after beat, although the roster had one and the coordinators heard each other.

**Cause.** A coordinator that has learnt no zone's list gives nothing until it has heard a peer or a relay. It asked for a heartbeat that was sent after the beat.
With no relay to wait for, the answer comes a few milliseconds after the beat, so that depended on the heartbeats' phase, which a process keeps for life.

**Fix.** After a start, a heartbeat since the beat before is enough. A peer sends its lists before its first heartbeat.

**Test.** `StartWithoutRelaysTest`, whose four cases all fail without the fix.

**Cost.** None.
