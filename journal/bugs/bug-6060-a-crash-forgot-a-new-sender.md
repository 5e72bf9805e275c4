# Bug 6060: an agent's crash or full disk ended a dead sender's page

Found by an independent test of the operator's tools. A metric was first pushed at fault, and paged. The sender and the agent were killed within 30 s, and the page was resolved after the agent's restart. A full disk did the same at any later restart.

**Cause.** The file `senders` was written every 30 s, after the checkpoint and only if that had fitted, and was not synced. An old file or none was taken to show that there was no such sender.

**Fix.** A new sender is saved and synced at once, apart from the checkpoint. A save that fails leaves the empty file `senders-unsaved`. With that mark, or a damaged file, the next run awaits every metric until some input gives it. Only a clean stop saves the labels of the senders that its run has heard, since they may gain others before a crash.

Awaiting every metric after any crash was dropped. A page that names no server asks each one that has restarted, so every crash would hold such pages for a day.

**Cost.** After a failed save, the page of an idle StatsD counter is held too, for a day or until `leeway source forget`. After a crash, a lost sender holds its metric's pages whatever their labels. The save does not hold up the input, so a crash within that one write still loses the sender. So does a disk that hangs, is read-only, or has no room even for an empty file.

**Test.** `SendersFileTest`.
