# Bug 916: a retired server's old application silenced a healthy zone

Found in a review of the fixes of joining.

**How it showed.** In a script, a relay that had been cut off returned with the application of a server that had since been retired. The zone's queries were then widened, though its other relay was active and all its servers reported. No answer was wrong.

**Cause.** Two fixes met. That of [212](bug-212-pending-and-refused-servers.md) passes on no evidence of a zone, for up to two leases, while the catalog lacks an application that a newly arrived relay has sent.
That of [881](bug-881-repeated-application-of-a-retired-server.md) drops such an application if it is older than a retirement, so the catalog never had it.

**Fix.** An application that is dropped as outdated holds nothing back.

**Test.** `ReplacedRelayTest.aRelayThatReturnsWithARetiredServersApplicationWidensNothing`.

**Cost.** None. An application that the catalog cannot record still held its zone back, which was [bug 1020](bug-1020-unrecordable-application-silences-a-zone.md).
