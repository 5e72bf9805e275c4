# Bug 521: a token or a key could crowd out others

**Partly open.** A server with many keys can use up the [time](../../docs/operating.md#query-time) of a token whose queries select it. Its newest large queries (over 2,300 steps) of other servers are then suspended too, if those with one selector take more than an equal part of that time. Give such queries a token of their own.

**How it showed.** Found by the first reviews of security and of the admitted limits, by reading: connections and their memory were limited only in all, a token's terms could overload a relay, planning a histogram was not metered, and labels could write escapes to an operator's terminal.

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
It costs four bytes for each subject in a plan. A subject that two tokens need is charged to the one that needed it first.

**A server's report.** A full report dropped its largest expressions, whoever needed them. An order now tells the agent the token of each expression (protocol version 6), and the report drops those of the token that takes most (`ReadingsEncoder`).
The number is a hash of the token's name, so that it outlasts a failover. `RelayMemoryTest.aTokensQueriesLeaveRoomInAReportForAnothers` failed before. It costs four bytes for each expression in an order.
An expression that a process of version 5 ordered is charged to no token until its agent restarts, and all such share one part.

**A token's large queries.** `TimeShares` now also sets room aside for the oldest large queries with each set of selectors, up to an equal part of what the modest ones leave. A server can inflate only the sets that select it.
`SlowQueriesTest.aServersKeysCostNoQueryThatDoesNotSelectIt` failed before. The cost is that a token's new query with another selector can displace the newest of its queries in a set that takes more than its part.

**A relay's room for reports.** A relay cannot keep part of a report, since all its expressions share one dictionary. So it now tells an agent whose report it refuses to drop the token that takes most of it (`TokenSizes`),
and asks again once a third of the common room would stay free, or after five minutes. The common room stays with the servers that came first, but the equal shares serve the other tokens. `RelayMemoryTest.aTokensQueriesLeaveRoomForAnothersAmongARelaysReports` failed before.
The other tokens still lose that server for the beats in which it is refused.

**What is left.** A set that takes more than its part can still lose the excess to a server that it does not select (`SlowQueriesTest.aServersKeysCostNoQueryOfOthersThatTakeMostOfTheShare`).

**Why no design mends it.** Knowing who grew last does not help. Let the queries over server b take three quarters of the share, and then let those over server a grow from nothing to half of it. If a is the hostile one, b's queries must all stay.
If b had inflated its keys beforehand, and a's alerts have now begun to fire, a's must all stay. The coordinators see the same history in both cases, and cannot serve both. The only rule under which no server affects another's queries is never to lend a set more than
a fixed part. That suspends the test's query from the start, while a quarter of the share is idle, and serves no query that the present rule does not. A token for each set gives that isolation to whoever wants it.

Bugs [1642](bug-1642-token-crowds-out-others.md) and [1643](bug-1643-strangers-flood-the-api.md) have other ways. One more, a zone that is made to resend, has no test.
