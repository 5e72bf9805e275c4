# Bug 4360: a coordinator that woke left out the servers of a new zone

**Symptom.** On real processes, a pinned zone with two servers started while the catalog was away, and [both were missing](bug-3984-new-zone-without-the-catalog.md), as they should be. One coordinator was then stopped for 18 s.
Its first answer after waking was bounded, and had neither server. The next had both again. Their relays had heard them all along, and their agents were not ready.

**Cause.** The list of such a zone lapses eight beats after its last renewal, and a coordinator that sleeps gets no renewals. On waking it had witnesses confirm an answer before any peer had greeted it.

**Fix.** When a coordinator finds that it has skipped two beats or more, the lists that would have lapsed meanwhile count for four more. The hold is applied when a list is read, since lists from early in the sleep may still wait in a socket.
It is not told to peers, and can only make a server missing.

**What is left.** A coordinator that is cut off from the zone's relays and from their coordinators forgets those servers after eight beats, since it cannot tell that from their going. Nor does one know of a zone that started while it slept until a peer has greeted it.

**Tests.** `UnopenedZoneTest.theyStayMissingForACoordinatorThatWakesFromALongPause`, and `aCoordinatorThatSleptWhileTheyWentSoonForgetsThemToo` for the hold's end.
