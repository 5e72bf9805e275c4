# Bug 1341: after a restore of version 5's backup, any zone may enrol a retired server of the inventory

What this entry leaves open was ended by [one-version](../one-version.md).

Found during the fix of [bug 1314](bug-1314-old-backup-of-a-retired-server.md), by reading, and listed by a review that held it against [SECURITY.md](../../SECURITY.md#the-threat-model). That fix caused it, and was kept, since bug 1314 gave wrong answers with no attacker.

This bug is open.

**How it shows.** A zone is promised to enrol no id that the inventory expects beyond its pins. Such a server is restored with no labels in the inventory, so until the next load no pins rule it out.
A zone that takes its id then also takes it out of the queries of its own labels.

**Cause.** That backup does not say which of the entry's labels were the inventory's, and since [bug 1310](bug-1310-moved-server-kept-out.md) pins are held against the inventory's alone.

**Test.** `RandomBackupsTest.theInventoryStillSaysWhereSuchASourceIsExpected` is expected to fail. It looks at the labels that pins are held against, and has no zone apply.

**What would mend it.** The inventory could mark such an entry, and pins be held against all its labels until the next load. That has not been tried.
