# Bug 612: a healthy server was called silent if its relay read its report late

Found by the review of the limits that the documents admitted that examined bbc28c73.

**How it showed.** A relay that was paused for 270 ms at a beat called all its servers silent for that beat. The answer was true, and its reason was not.

**Cause.** `Lease` measured from one reading of the socket to the next. Reports are 1.8 s apart and the lease is 2 s, so 200 ms of waiting inside the relay used it up.

**Fix.** A relay knows that it is stalled while a poll is overdue (`StallWatch`), and reads its sockets before it ends any wait. A report that it reads meanwhile is taken to have arrived when the poll was due,
but no sooner than its agent's stamps allow. Nothing else is forgiven:

- The lease runs out if the relay was running when it ended, or if two successive reports were sent more than a lease apart.
- Stamps count only within one run of an agent, and while its idea of the time has not changed by over 15 ms. A report that waited is dated again before it counts, and if that shows the agent's clock to have stood still, the lapse stands.
- An agent of protocol version 5 gives no dating, so its lease is measured as before.

A report that comes after a true lapse still does not count. Its server was silent, so the reason is true.

**Test.** `BusyRelayTest`, `LeaseTest`, and `UncountedServersTest.aServerIsNotCalledSilentBecauseItsRelayReadItsReportLate`.
The simulation's invariant measured silences between readings too. It now also takes a report that waited in a paused relay as heard when it was sent, or when the pause began if that is later.

**Cost.** One more poll after each stall. A relay that is paused until 550 ms after a beat still sends no digest of it, and the reason is then `zone_silent`.

**Attacks.** A first version renewed the lease from the end of the stall, which would have hidden a lapse between two reports that waited together (`aLapseBetweenTwoReportsThatWaitedTogetherShows`).
A server that sends late, one whose clocks stand still, and one whose report is held up until just before the pause are each still silent.

A review swept 1,500 timings of a fault of one server against a pause of its relays. A server that was cut off, either way or both, paused or frozen until 120 ms or more past its lease was never in that beat's bounded answer, and every case recovered
(`aServerThatIsCutOffPastItsLeaseIsSilentThoughItsRelayStalls`).

**What is forgiven besides.** In 63 of the 300 cases in which the network held a report up past the lease, the answer was bounded, and true. The report had been sent in time, and the relay was paused both when the lease ended and when the report came.
A relay cannot tell that from a report that waited in its socket. Such a server has answered a round trip since, so it is neither dead nor cut off.
