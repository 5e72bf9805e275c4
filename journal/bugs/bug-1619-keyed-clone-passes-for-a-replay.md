# Bug 1619: a clone of a running machine passes for a replay

**Open.** With keys, a clone of a running machine is taken for a replay for up to 90 s, and answers count only one of the two. Stop the agent before you clone a machine, and give the clone its own id.

It is what [bug 205](bug-205-agents-that-share-an-id.md) left. The relay could challenge the second address, and call both twins if both answer. It has no test of its own, and no fix has been tried.
