# Bug 1687: the simulation has run too few seeds

**Open.** New kinds of failure were still coming when the simulation's last long sweep ended, and it has no keys or join tokens. More rare faults are likely.

Found by a review of the documents and the journal. [sweeping-seeds](../sweeping-seeds.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show, since the faults in question have not been found. Each that is found gets its own entry and test. A sweep is `./leeway simulate --seeds 1000 --hardship RULES`.
