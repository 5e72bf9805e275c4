# Bug 5310: a new server was forgotten with its relay

Found by an independent test of paging. A server joined in an outage of the catalog, paged and crashed, and its zone's standby relay took over. When the catalog returned, the server was no member, so its page ended.

**Cause.** Only the old relay had claimed the run, and `ZoneAmender` dropped a seat that nobody claimed.

**Fix.** The zone's owner proposes the claim of such a seat itself, and drops it only if the catalog would refuse it.

**Cost.** A new server whose goodbye was lost with that relay stays missing until it is retired, as a recorded one would.

**Test.** `ChurnWithoutTheCatalogTest.itIsRecordedEvenIfTheOnlyRelayThatHeardItIsLost`.
