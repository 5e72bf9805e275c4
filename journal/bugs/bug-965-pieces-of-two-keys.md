# Bug 965: a piece that a thief sent could become part of a server's report

Found in a review of the limits and the keys.

**How it showed.** In a review of [salted keys](bug-512-keys-outlast-a-rotation.md), by reading. Until an id is enrolled, a relay hears every key for it. A thief who has one, and can read the zone's network, learns the real agent's incarnation,
and sends a piece of a report under that. The piece waited while the real server enrolled, and then completed one of its reports.

**Cause.** Pieces were matched by their incarnation and serial number, which are no secrets, and not by their key.

**Fix.** `Reassembler` matches them by the salt of their key too.

**Test.** `ReassemblerTest.aPieceThatAnotherKeyLeftIsNoPartOfAServersReport` failed before. The theft was not staged with real processes.

**Cost.** None.

**Attack.** This fix has had no independent attack.
