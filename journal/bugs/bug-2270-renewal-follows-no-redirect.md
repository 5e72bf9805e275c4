# Bug 2270: behind a redirect, pages still lapsed without the catalog

Found by an independent test of the fix of bug 1622.

**How it showed.** With a proxy that replied 308, posts arrived, but no page was renewed while the catalog was down.

**Cause.** The read of Alertmanager's alerts followed no redirect.

**Fix.** It follows them as a post does, with the same rule for the password.

**Test.** `AlertmanagerClientTest.aRedirectIsFollowedToReadTheAlerts`.

**Cost.** None.
