# Bug 2503: an alert on dead servers was clear over one that had not been heard

Found by the simulation, in seed 2 of `RULES`. The fix of [2501](bug-2501-restarted-relay-pages-healthy-servers.md) brought it in.

**How it showed.** `up == 0 or silent`, with a tolerance, was clear for a beat at which a paused server had sent nothing.

**Cause.** A tolerance passed over a server whose report came but could not be dated, since that shows it to live. Relays now say the same of one that may only be late, which shows nothing.

**Fix.** No tolerance clears such an alert, if it has no `for`, while a relay excuses one of its servers (`Unjudged`). With a `for`, the fix of [bug 2660](bug-2660-dead-target-is-clear-for-a-beat.md) applies.

**Test.** That seed of `HardshipTest.everyPromiseHoldsAndTheClusterRecovers` failed before. The fix came after the last check's runs had begun, and has not been tried on real processes.

**Cost.** Such an alert is also unknown for as long as a server's reports cannot be dated.
