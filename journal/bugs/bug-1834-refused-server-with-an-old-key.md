# Bug 1834: a refused server with an old key file was left out of most answers

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A server moved to a zone whose join token had expired. 26 of 39 answers were bounded without it.

**Cause.** Only an agent with no key file asked twice a second. One with a useless key backed off to 16 s, and the relay forgot it after 4 s.

**Fix.** An agent with a join token asks twice a second until a relay accepts its key.

**Test.** `JoinTest.aRefusedServerWithAnOldKeyFileIsMissingInEveryAnswer`.

**Cost.** An agent that starts while its relays are down asks as often as one with no key.
