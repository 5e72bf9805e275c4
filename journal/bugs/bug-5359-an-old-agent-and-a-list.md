# Bug 5359: an old agent warmed up for ever on a list

Found by an independent test of agents and relays. An agent of 295e4b20d was `warming_up` for good in a query with 220 short values.

**Cause.** The list fits one datagram, but that agent compiles it, and its limit is 1,000 instructions. The relay went only by the bytes.

**Fix.** The relay also tries to compile the lists, once for each expression that such an agent lacks, and says `agent_outdated` if it cannot.

**Test.** `OldAgentTest.oneOfVersion11IsCalledOutdatedForAListOfManyShortValues`.
