# Bug 1240: a relabelling that reached the catalog late undid a later restart

**How it showed.** Found by a test of the coordinators, with real processes. The catalog stalled for 3 s. A server restarted with another `pool`, restarted again with its first, and then died.
The roster ended with the other pool, and the sum of its real one was bounded without it for as long as it was silent.

**Cause.** The second restart agreed with the roster, so the relay applied for nothing, and stopped repeating. When the late write then changed the entry, the relay knew better but did not look again.
The log can also deliver a second copy of an enrolment after later ones, with the same result.

**Fix.** A relay looks at each new roster. If an entry described the agent that it last heard, and no longer does, it applies at once, and repeats that as usual.
A relay whose turn has ended since passes the description on as a twin's, until the source has a stand-in, since another relay may have heard more. It does so only if it heard the server replace the entry's very description, within the last minute.
The catalog remembers the enrolments of the last two minutes, up to 20,000, and ignores a second copy of one.

**Test.** `RelabellingTest.aRelabellingThatArrivesLateIsTakenBack`, with and without a change of relay. Both fail without the fix.

**Attacked.** With the relay's part alone, the retries of the held write came in between the relay's application and the beat, and one answer was still wrong. That is why the catalog ignores copies.

A first version repeated the standby's word for the whole minute, and the simulation found stand-ins that outlasted the time for recovery (seeds 239 and 325).

**Cost.** Snapshots of version 6 hold those enrolments. A relay's stale word can give a healthy server a stand-in for about five leases.

## A relabelling that only the replaced relay heard

Found by the same test, with real processes. The active relay lost its coordinators, heard a server restart with other labels and die, and came back as the standby. Only an active relay repeated relabellings, so the roster never learnt of it.
The same rule now covers that: a relay tells of any relabelling from an earlier turn, within the hour, that the roster has never shown. `aRelayThatReturnsAsTheStandbyTellsOfARelabellingThatOnlyItHeard` shows it.

The original scripts of both cases now find the server missing under its last labels (one run each).
