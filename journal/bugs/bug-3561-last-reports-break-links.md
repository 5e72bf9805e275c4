# Bug 3561: the last reports of many zones break the links between coordinators

**How it showed.** When 60,000 servers stopped, the coordinators broke 85 links that had "stopped reading", and then evicted each other.

**Cause.** Last reports were paced for each zone, but not for an owner. Each new link's greeting held them all again, and every peer decoded every value.

**Fix.** An owner paces them over all its zones, in greetings too, and a value is decoded when it is read. [The entry](../many-silent-servers.md) has the figures.

**Test.** `MassSilenceTest.theLastReportsOfManyZonesReachAPeerAtAPaceAndSoDoThoseOfAGreeting` and `ReportPacerTest`.
