# Bug 881: a relay that was cut off could bring a retired server back

Found in a review of the fixes of joining.

**How it showed.** A server applied to a relay that had just been cut off from the coordinators, and joined through the other. It then died and was retired.
When the first relay returned, the server was enrolled again, and its queries were widened with `source_silent`. No answer was wrong.

**Cause.** Since the fix of [212](bug-212-pending-and-refused-servers.md), a relay repeats for an hour an application that it has not seen answered. The catalog kept no record of a retirement, so it could not tell that the application is older.

**Fix.** The catalog keeps the time of each retirement for an hour, and a relay says when it last heard each applicant. The owner drops an application that is older than the retirement of its server or its stand-in.
A server that still runs is heard again, and enrols. A first attempt sent the application's age, and failed: the first request had waited on the cut link, and arrived looking fresh. So each carries the time itself.

**Test.** `ReplacedRelayTest.aRelayThatReturnsBringsNoRetiredServerBack`, and `ApplicantsTest.aServerWhoseZoneIsFullIsMissedUntilItHasRoomOrIsRetired` for a stand-in.

**Cost.** `RosterRequests` and snapshots are longer in version 6. The catalog keeps the last 20,000 retirements; one that it has forgotten, or an application from a relay of version 5, behaves as before.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest is `ReturningRelayTest.hellosThatWaitedInAPausedStandbyUndoNoRelabellingOrRetirement`.
