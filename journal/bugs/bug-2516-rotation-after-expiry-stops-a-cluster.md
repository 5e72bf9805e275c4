# Bug 2516: after certificates expired, `keys rotate add` stopped a cluster that still answered

**Open.** Once certificates have expired, after ten years, open connections go on, but `leeway keys rotate add` breaks them and answers are `unavailable` until `switch`. Rotate when `leeway status` warns. If that is too late, take `switch` at once after `add`.

Found by an independent test of keys, with real processes.

**How it showed.** Open watches were bounded after the expiry. Within 4 s of `add`, which says to wait 10 minutes, the catalog's members hung up on each other. With valid certificates no connection broke.

**Cause.** `PeerCertificate.review` judges an open connection's certificate, dates included, only when the authority changes. So `add` is what applies the expiry.

**Why it is not mended.** No fix was tried in code. The same review is the only check of a resumed TLS session, so if it ignored dates, an expired certificate could open new connections. To remember that a peer was once trusted would not help the catalog, whose `MemberCheck` judges each certificate afresh. To hang up at the expiry itself would only stop the cluster sooner. No answer is wrong, and nothing is lost.

**Test.** `ExpiredCertificateTest.addingAnAuthorityBreaksNoConnection` is marked as expected to fail.
