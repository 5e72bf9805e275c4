# Bug 521: a token or a key could crowd out others

This bug is mended in part.

**How it showed.** By reading: connections and their memory were limited only in all, a token's terms could overload a relay, planning a histogram was not metered, and labels could write escapes to an operator's terminal.

**Cause.** Each of these was charged to nobody, or taken on trust.

**Fix.** Connections are [charged to their tokens](bug-501-unfinished-requests.md), and so are [a zone's members](bug-505-members-fill-a-relay.md). Planning a histogram may take a million steps, and beyond them it gets no window.
The command line spells out control characters (`TerminalText`).

**Test.** `SharedLimitTest`, `ZoneLimitTest.oneTokenCannotTakeAllTheRoom`, `HistogramPlanningTest` and `AnswerTextTest.aServersLabelsCannotWriteEscapesToTheTerminal`.

**Cost.** None that was measured.

**Attack.** One server that made a token's older queries costly stopped all its newer ones, even those of a few hundred steps. `TimeShares` now sets room aside for a token's queries of up to 2,300 steps, of which 10,000 fit
(`SlowQueriesTest.aServersKeysCostNoModestQueryThatDoesNotSelectIt`). The cost is that a token's new modest queries can displace its own newest large one.

No rule that looks only at present costs can do the same for large queries. Let a query over server a and one over server b be one step over the share together. That state is reached when a has grown, and also when b has,
and each time the other's query must stay. So the coordinators would have to agree on who grew last, through the catalog. That has not been tried.

**A relay's budget.** One token's many terms of series took a relay's room for keys from another's newer term of the same size, since each term had an equal share. A plan now numbers the token that each subject is charged to (protocol version 6).
The keys that a relay combines, and those that a digest lists, are divided among tokens first (`FairShare.byToken`). `RelayMemoryTest.aTokensQueriesLeaveRoomAtARelayForAnothers` failed before.
It costs a byte for each subject in a plan. A subject that two tokens need is charged to the one that needed it first.

**What is left.** One server's keys can still stop the larger queries of the token that selects it (`SlowQueriesTest.aServersKeysCostNoQueryThatDoesNotSelectIt`). A token can also fill a server's report,
which drops its largest expressions whoever needs them (`RelayMemoryTest.aTokensQueriesLeaveRoomInAReportForAnothers`), and so a relay's room for reports. Orders would have to tell agents whose each expression is, and a relay would have to
tell them how much room it has. That has not been tried.

[SECURITY.md](../SECURITY.md#what-is-not-defended) lists other ways, which cost time, traffic or history and have no tests: the rate of requests and handshakes with no token, one long search, the shared history, and a zone that is made to resend.
