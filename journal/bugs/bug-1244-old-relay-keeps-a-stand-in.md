# Bug 1244: a relay of version 5 leaves a stand-in after its server has stopped

What this entry leaves open was ended by [one-version](../one-version.md).

Found by a test of the operator's tools, with real processes.

This bug is open.

**How it shows.** The coordinators were upgraded, and the relay was not. A twin in another zone got a stand-in, and stopped. The stand-in stayed, so its queries were open at both ends. The answers are true.

**Cause.** A relay asks for the retirement of the stand-ins that nobody claims, and one of version 5 knows of none.

**Test.** `SharedIdTest.aStandInGoesOnceItsServerHasStoppedThoughItsRelaysHaveVersion5` is expected to fail. Its relays imitate version 5 only by asking for no stand-in's retirement, so a fix that looks at a relay's version will need more of it.

**What would mend it.** The owner could retire a stand-in for which such a relay has stopped applying. That has not been tried, since a mistake in it would leave a server out of bounded answers, and the stand-in goes once the relay is upgraded.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
