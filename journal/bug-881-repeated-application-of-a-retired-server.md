# Bug 881: a relay that was cut off can bring a retired server back

**This bug is open.**

**How it showed.** A server applied to a relay that had just been cut off from the coordinators, and joined through the other. It then died and was retired.
When the first relay returned, the server was enrolled again, and its queries were widened with `source_silent`. No answer was wrong.

**Cause.** Since the fix of [212](bug-212-pending-and-refused-servers.md), a relay repeats for an hour an application that it has not seen answered. The catalog keeps no record of a retirement, so it cannot tell that the application is older.

**Why it stays.** A relay could forget its applications when it returns as a standby. But then a server that only it had heard would be left out in silence, which is worse.
A fix needs the time of each retirement in the catalog, and the time of hearing in each application.

**Test.** `ReplacedRelayTest.aRelayThatReturnsBringsNoRetiredServerBack`, which is expected to fail.
