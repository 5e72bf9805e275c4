# Bug 4200: a notice of a spike named another server

**Symptom.** `simulate --seed 3119 --hardship OVERLOAD` failed `TrueNotices`. A notice gave the true value and time of one server's spike, with the name of a server that had died.
A notice can also say that an alert fires, so it could do that for a spike of a server that the alert does not select.

**Cause.** A relay names the source of a spike by its position in the zone. The catalog gives no position to another server until the old one is forgotten. But a roster that was amended during an outage
gives way to the catalog's at once, and the two can seat servers differently. The spike crossed the new version of the zone on the link, and the coordinator read its position by that version.
A spike that was still waiting at the relay when the new version came could be misread too.

**Mend.** The coordinator takes a spike only from a position that has the same server in the version that it last sent and in the one of the relay's last digest. The relay drops what waits of a position that changes hands.
A server that has just got its position has no notices until its relay's next digest. `RelaySessionTest` and `TrackedZoneTest` show the two sides.
