# Bug 1691: the audit leaves some operations out

**Open.** The audit never tries five catalog members, `accept-loss`, forged frames, the rotation of keys or several Alertmanagers. Rehearse those that you rely on. Its part `outages` has since gained a backup under writes and a `for` of 30 s.

Found by a review of the documents and the journal. [audit](../../docs/audit.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show: no fault of those operations is known, so a test of one would pass. `BackupUnderWritesTest` takes backups while a client writes, on one coordinator and with no fault.
