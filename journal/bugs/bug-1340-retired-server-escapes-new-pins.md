# Bug 1340: a server that is being retired can enrol again with labels that new pins rule out

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found during the fix of [bug 1281](bug-1281-new-pins-remove-a-server.md), by reading, and shown by a review that held it against [SECURITY.md](../../SECURITY.md#the-threat-model). That fix caused it, and was kept, since bug 1281 gave wrong answers.

This bug is open. No answer is wrong.

**How it shows.** A zone's pins are narrowed, and an operator retires a server whose labels they now rule out. If it applies for a new gauge or limit while that retirement is being committed, it is enrolled again with those labels.
A zone is promised to enrol only within its pins. An honest server meets this only by chance, but whoever has its key or its relay can apply all the time.

**Cause.** The zone's owner admits an application that keeps the labels of its entry, by its own copy of the roster. The catalog knows no pins, and takes it for a new enrolment once the entry has gone.

**Test.** `NarrowedPinsTest.norIsItIfItAppliesWhileItsRetirementIsBeingCommitted` is expected to fail. It gives the owner what the link would have made of the application.

**What would mend it.** Such an application could be a command that changes an entry and never adds one. That has not been tried.
