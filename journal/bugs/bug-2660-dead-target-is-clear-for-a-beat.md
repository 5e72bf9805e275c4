# Bug 2660: an alert on a dead target was clear for a beat after its wait had passed

**Open.** A tolerant `up == 0 or silent` with a `for` can be clear although its server was silent throughout the wait, if the first beat of that silence was unknown. In the one case seen, it fired a beat later. Such an answer has `alert_on: reported`.

Found by an independent test, in seed 93010 of the recorder at 8b587f37e ([the last check](../last-check.md)). It was seen once, and there was no time to repeat it.

**How it showed.** A server was cut off at 82.9 s, under an alert with `for 4s`. All three coordinators gave `unknown` at 84.0 s, with that server `source_silent`. At 89.4 s, its fourth silent beat, the two that were running gave `clear`. They fired at 91.2 s.

**Cause.** Not traced. The wait seems to pass over the unknown beat, and so reach back to one at which the server was well. The fix of [2501](bug-2501-restarted-relay-pages-healthy-servers.md), by which a relay excuses a server that may only be late, may be why that beat was unknown. Eleven seeds before that fix did not show this.

**Test.** None yet.
