# Bugs 7160 and 7161: a moved coordinator waited for an operator who was not told, or could not help

Found on real processes, by an independent test of the mend of [6600](bug-6600-namesakes-of-all-admit-themselves.md). The only coordinator was stopped, and started under its id on another machine.

**7160.** It took no write, and a new server stayed `not_enrolled`, as that mend intends. But `leeway status` said `healthy`, and only a refused write told what to do. A fleet that nobody edits would have lost its new servers with no sign of the cause.
The status now has a problem that names the command, while no coordinator is established.

**7161.** That command names the old process as `ID@ADDRESS`, which was checked as an id. Over 100 bytes it was refused, and so were all writes. The limit now has room for the longest id and host's name.

**Test.** `MovedCoordinatorTest`, both of whose cases failed before.
