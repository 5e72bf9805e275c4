# Bug 5504: while over 6,000 servers were silent, one that was back still paged as dead

Found by an independent test of mass events.

**How it showed.** Ten servers paged, 6,500 others fell silent, and the ten returned. Their pages stayed open.

**Cause.** The dead-host rule lists at most 6,000 silent servers, so any server that it did not list might have been silent.

**Mend.** When that list is cut, the alert is also given the ids of all that were not heard. A server that is not among them, in a zone that is heard, has no group.

**Test.** `WideSilenceTest`.

**Cost.** One set of the silent for each such rule and beat, only while over 6,000 are.
