# Bug 1360: a restore brought back a server that had been retired before the backup

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found by a test of the fix of [bug 1070](bug-1070-former-owner-writes.md), with real processes. That fix caused it. No answer was wrong. It is mended but for the case at the end.

**How it showed.** A server restarted, and died 6 s later. An operator retired it and took a backup. The catalog was then lost and restored, with the relays running.
The server was on the roster again, and its queries stayed widened until it was retired a second time.

**Cause.** When the roster drops a server that has lately come back, its relay applies for it, and repeated that for an hour. Only the catalog's record of the retirement kept it out, and a new catalog has none.

**Fix.** An owner now replies to an application that is older than its source's retirement, with `OutdatedApplications`. The relay then stops applying on the strength of that comeback.
The owner would have ignored each repetition anyway, so nothing changes for a catalog that is not lost. A server that the relay has heard again meanwhile goes on applying. If the reply is lost, the next repetition gets another.

To keep the retirements in the backup would not do, since the relay applies to the empty catalog before the restore.

**Test.** `LateRetirementTest.itAlsoStandsOnceTheCatalogHasForgottenIt` fails without the fix. The simulation cannot lose its catalog, so the test takes the dates out of the applications, which has the same effect.

**Cost.** A new frame of version 6, which is sent only in reply to a dated application, and so never to a relay of version 5.

## Still open

The catalog may be lost before the relay has had the reply: within two beats of the retirement, or while the relay is cut off. The relay then applies to the new catalog, and the server is missing until it is retired again.
`LateRetirementTest.itStandsIfTheCatalogForgetsItAtOnce` is expected to fail.

The relay sees only a roster without the server, as it would if a late retirement had been the last write before the backup. To stop applying would then leave a real server out of bounded answers, which is worse.
A backup that kept the retirements, and a restore that took out again whoever had enrolled by an earlier date, could tell the two apart. That has not been built.

**Attack.** An independent test's runs with failovers of the relay, and the cases of 1070 again, found nothing.
