# Bug 102: one retirement stopped every coordinator, at every start

Found by the review of the catalog that examined bbc28c73.

**How it showed.** A source that the inventory lists was retired, and its labels and the inventory's had more than 24 names together. Every
coordinator exited with "a source can have at most 24 labels", and again whenever it replayed the log.

**Cause.** `Fleet.retire` merged the two sets of labels into a `Member`, whose constructor threw. Nothing between there and the coordinator's
loop caught an exception, although the entry was already committed.

**Fix.** The merge always succeeds: the source has the inventory's labels, and as many of its own as fit. And `Catalog.apply` turns an exception
from any command into a refusal, which is the same at every replica. Neither rule waits for a new version of the protocol, since no older coordinator
gets past such an entry. So a log that already has one replays.

**Tests.** `FleetTest.aRetiredSourceKeepsTheInventorysLabelsAndAsManyOfItsOwnAsFit` and `FleetTest.aCommandThatThrowsIsRefused`.
`RandomCommandsTest` applies random commands of every kind, and requires that none throws, that a refusal changes nothing and that a snapshot equals a replay.
`RandomBackupsTest` restores what they leave, and `RandomCommandsInAClusterTest` gives it to real coordinators and relays. They found two more faults, both mended: a refused
command about coordinators could still change a zone's successor (it no longer does, from version 6), and a backup could not be restored if a source had had over 256 gauges.

**Cost.** While such a source is not enrolled, it is not missed by a query that selects it by one of its own labels that did not fit.

**Attack.** The fuzzer now has episodes, marks of outliers, stand-ins, clients' keys and queries whose schemas are corrected. A review also replayed 150 random logs of version 5 in
this code and in bbc28c73, and compared each outcome and snapshot. They differed where the old code throws, and where an enrolment removed a stand-in, which now waits for version 6.
A full roster refused a load of the inventory after applying part of it, and acknowledged a retirement that it had not made. From version 6 both are refused whole:
`FleetTest.aRosterWithNoRoomForAnotherZoneRefusesAndChangesNothing`.
