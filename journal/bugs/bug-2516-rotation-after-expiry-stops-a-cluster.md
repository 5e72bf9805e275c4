# Bug 2516: after certificates expired, `keys rotate add` stopped a cluster that still answered

Found by an independent test of keys, with real processes.

**How it showed.** Open watches were bounded after the expiry. Within 4 s of `add`, which says to wait 10 minutes, the catalog's members hung up on each other. With valid certificates no connection broke.

**Cause.** An open connection's certificate was judged again, dates included, whenever the authority changed. So `add` was what applied the expiry. A coordinator also gave up its session with a member when it could not open a new one.

**Fix.** Dates count when a connection opens, and that includes a resumed TLS session. Afterwards a connection needs only its issuer to be still trusted (`PeerCertificate.review`, `Credentials.stillTrusts`).
A coordinator keeps a session that it cannot replace, until an authority that it trusted then is dropped (`MemberLink`).

**Rejected.** To hang up at the expiry itself would only stop the cluster sooner.

**Tests.** `ExpiredCertificateTest.addingAnAuthorityBreaksNoConnection` and `MemberTlsTest.aSessionThatCannotBeReplacedLastsUntilItsAuthorityIsDropped`. With real processes, every answer was bounded through `add` and `switch`.

**Cost.** A connection with an expired certificate lasts until `drop`, and not only until `add`.
