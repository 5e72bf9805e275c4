# Bug 2327: a token that wrote nothing stopped another's `apply`

Found by an independent test of teams that share a cluster. The fix of [bug 2113](bug-2113-writes-within-the-limit-starve.md) caused it.

**How it showed.** One token's script repeated a stale planned put once a second. Another token applied its own file every few seconds, and 10 of its 16 applies failed.

**Cause.** Each new plan counted as overtaking the same old try, so the pause doubled until it outlasted the command.

**Fix.** A stale try counts only if its client has seen the write that last counted (`WriteTurns`). A client that retries with the sequence that it was given still earns its pause, and one that repeats itself counts once.

**Test.** `WriteOrderTest.aStaleTryThatIsRepeatedBlindlyPausesNobody`.

**Cost.** None is new. A token that deliberately names a newer stale sequence after each write still slows that writer, since the catalog cannot tell it from a distant client.
