# Bug 4001: a relay that connects can give a goodbye's receipt early

It is what [bug 3701](bug-3700-a-silent-zone-kept-a-server-that-had-left.md) left, and was thought harmless.

**How it showed.** Of 200 seeds of `CrowdedHostTest`, seed 189 had offences of `reported`. A server had its receipt at 25.4 s and stopped, and confirmed answers named it as missing for seven beats, until 39.6 s.

**Cause.** A relay that connects is sent all of its zone's records. A record whose removal is committed and not yet settled is not among them, so the relay takes it for gone, and tells the agent.

**A first fix, which was not whole.** `RosterUpdater.describeAll` withheld such a record, so that the relay kept what it knew. That left two faults. A relay that has restarted knows nothing, and gave the receipt all the same.
And only an owner that had seen the commit told its relays later that the record had gone, so a standby could list a server that had left, which is bug 3702 again.

**Fix.** The record is withheld, and a relay gives no receipt for an id that is withheld. The owner remembers what it has withheld from each relay, and sends it once it may (`OwnedZone.releaseRecords`). That also reaches a standby with a record that was pending.
An operator's retirement is not withheld, since no agent waits for it.

**Tests.** Three in `GoodbyeReceiptTest`, and `CrowdedHostTest`.
