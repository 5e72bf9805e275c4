# Bug 1839: refused servers that shared an id took turns at being left out

Found by an independent test of membership and clocks, with real processes.

**How it showed.** Two refused machines of different pools had one host name. About half of each pool's answers were bounded without its machine.

**Cause.** A relay kept one keyless run for each id.

**Fix.** It keeps one for each set of labels, within the limit of 64 runs for an id.

**Test.** `UnheardServerTest.refusedServersThatShareAnIdAreEachMissing`.

**Cost.** A refused server that restarts with other labels is missing under the old ones for two leases more.
