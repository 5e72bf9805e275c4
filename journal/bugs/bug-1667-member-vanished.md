# Bug 1667: a member's process once vanished, and a coordinator once stopped following the catalog

Each was seen once, by the audit, in early builds. Neither has been seen since, so no test shows them.

An independent test of the catalog's storage put 92 faults and 308 resets on real members, and lost no process and no reader.
[Bug 971](bug-971-coordinator-stops-reading-the-log.md) mended a race that fits the second. A member that stops now logs why, and one that hangs [logs its stacks](bug-1520-member-hangs.md).
