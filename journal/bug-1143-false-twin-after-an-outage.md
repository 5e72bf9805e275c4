# Bug 1143: a server that was relabelled during an outage had a stand-in for a twin

Found by the independent check of the promises, with real processes.

This bug is open, and has no test.

**How it shows.** In the recorder's seed 9310, a server restarted with other labels while the whole cluster was starting and one relay was cut off. For 16 s it had a `~duplicate` stand-in, so answers were widened and counted a member too many.

**Cause.** It has not been traced. The fix of 1012 is the likely one.
