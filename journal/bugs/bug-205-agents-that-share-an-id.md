# Bug 205: several agents with one id were counted once

Found by the reviews of the limits that the documents admitted and of membership and operations that examined bbc28c73.

**How it showed.** With five agents named `a0`, half of the answers were bounded and counted one of them. Clones of a running machine were never
found. A server with the id of one in another zone was left out for good: the sum was bounded at 200, and was truly 1,100.

**Cause.** A relay remembered only one earlier incarnation, so with three agents each hello pushed out the one that spoke next. Clones share an
incarnation. Across zones no relay hears both agents, and the coordinator refused the second with only a line in its log.

**Fix.** `TwinDetector` remembers 16 earlier incarnations, and takes more than that within two leases as proof of twins. It also notices one
incarnation that reports from two addresses in turn, and the relay then has it spell out its keys anew. For a claim from another zone, `RosterUpdater` enrols a [stand-in](../../docs/membership.md#joining)
in the claimant's own zone. It is an ordinary member, so it is durable, is within the zone's pins and limits, and cannot affect the enrolled server.
The relay retires it once the claimant has been silent for two leases (`UnclaimedStandIns`). At first it stayed until an operator retired it,
and the simulation showed that one passing claim then widened a zone for good.

**Test.** `SharedIdTest`.

**Cost.**  Ids that end in `~duplicate` are reserved. Stand-ins are made only once the
catalog is at version 6.

**What remains.** A twin that is cut off cannot be told from one that was stopped, and is forgotten. Twins are found only once they have alternated, so a new relay can count one of them for a beat. With keys, a clone repeats its
original's packet numbers, and is refused as a replay until its own numbers get ahead. That happens when its next request for the time goes unanswered.

**Attacks.** A stand-in was left out of answers until its own enrolment counted, which [212](bug-212-pending-and-refused-servers.md) mends. It also kept the labels of the first application, so a claimant that was
relabelled was not missed where it now belonged. It now follows the claimant (`SharedIdTest.aStandInFollowsItsServersLabels`).

A second review read that change. A stand-in that follows its server is limited by the zone's allowance of writes, like any relabelling. A server that is refused first for its labels and then for its id keeps both stand-ins while it runs, which only widens.

**Test today.** `SharedIdTest.anIdWithSeveralTwinsIsMissingUntilOneAgentIsLeft` and `SharedIdTest.aClaimantIsMissedUnderItsLatestLabels`.
