# Bug 6600: namesakes of all the coordinators acknowledge writes while the old ones answer without them

**Found by** an independent test of the mend of [bug 5057](bug-5057-a-namesake-acknowledges.md).

**How it shows.** In a cluster without pins, both coordinators were cut off from the catalog, and two others were started under their ids at new addresses. A put got a 200, while the old pair agreed with each other and stayed bounded
at 100, where the acknowledged query gave 200. A lone coordinator did the same. With new ids the put was refused.

**Cause.** A moved coordinator is a newcomer, but newcomers are admitted once no other id is listed (`Newcomers.admitIfAlone`). A former process holds writes up only in zones that have witnesses.

**Fix.** A replaced process stays among the newcomers' records as `ID@ADDRESS`, and nobody is admitted for being alone while one is there. So the same ids follow the same rule as new ones. It is dismissed by any of these:

- an established coordinator that has read of the replacement;
- the old process itself, once it has read of that and fallen silent (`Failover`);
- a new process that can bind the old address on its own machine (`StoppedProcesses`);
- the operator, whom the refused write tells what to forget.

| considered | why not |
| --- | --- |
| The operator alone. | It was built first. A lone coordinator that restarted on another port then took no write, as in three tests of `WitnessesTest`. |
| A refused connection to the old address. | A firewall can refuse. |
| The old process's `state_dir`. | A copy of its disk is just what a replacement in another region starts from. |
| Every relay has reached the new ones. | A relay that restarts can go back to the old ones, and one dead relay would still need the operator. |

**Cost.** If every coordinator dies and returns on another machine's address, as containers without lasting names do, writes and readiness wait for the operator. The snapshot's layout is the same. A log of version 14 in which all had moved is read by the new rule, so that can be asked once after an upgrade.

**Tests.** `PendingWritesTest.namesakesOfAllTheCoordinatorsAcknowledgeNothingWhileThoseAnswer` and `coordinatorsThatReadOfTheirNamesakesLetThoseAcknowledge`. `WitnessesTest` restarts a lone coordinator on a new port.
