# Bug 514: without security, the API obeyed any Host and Origin

Found by the review of security that examined bbc28c73.

**How it showed.** A write with the `Host` and `Origin` of another site got 200, so a web page in a browser on that machine had the whole API after DNS rebinding.

**Cause.** Listening on loopback was the whole defence, and neither header was read.

**Fix.** An API that has no credentials and listens on loopback gives 403 unless both name `localhost`, a loopback address or the name that it listens on (`LoopbackSites`).

**Test.** `ForeignSiteTest`.

**Cost.** A proxy in front of such an API must rewrite those headers.

**Attack.** The script is clean. A review read the check against the origin `null`, repeated headers, names that only begin with `localhost`, and IPv6, and found no way past it. No browser was tried.
