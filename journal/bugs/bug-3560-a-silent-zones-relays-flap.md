# Bug 3560: a silent zone's relays replace each other

**How it showed.** When 60,000 servers stopped, the coordinators changed relays over 1,000 times in 40 s, each time with a new session and whole plans.

**Cause.** A beat without a report replaced the active relay, whether or not the standby heard anybody.

**Fix.** The standby must have just heard a source. [The entry](../many-silent-servers.md) has the options.

**Test.** `MassSilenceTest.aSilentZoneKeepsItsSessionUntilAndAfterItsServersReturn`.
