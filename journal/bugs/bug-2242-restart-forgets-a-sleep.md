# Bug 2242: an agent that restarted just after a sleep forgot it

Found by an independent test of the fixes of the agent. The fix of 2046 brought it in, and no release had it.

**How it showed.** A machine with a whole cluster slept for 15 s, and an agent was restarted cleanly 4 s later. A rate of 100 was bounded at 119.

**Cause.** The coordinator told its step after 30 s. Only the leap of the agent's own wall clock kept that from excusing the sleep, and the new run had not seen the leap.

**Fix.** That of [bug 2240](bug-2240-pause-passes-for-a-step.md).

**Test.** That of bug 2240, in which the agent sees no leap either.

**Cost.** That of bug 2240.
