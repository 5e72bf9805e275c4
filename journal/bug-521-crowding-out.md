# Bug 521: a token or a key could crowd out others

This bug is mended in part.

**How it showed.** By reading: connections and their memory were limited only in all, a token's terms could overload a relay, planning a histogram was not metered, and labels could write escapes to an operator's terminal.

**Cause.** Each of these was charged to nobody, or taken on trust.

**Fix.** Connections are [charged to their tokens](bug-501-unfinished-requests.md), and so are [a zone's members](bug-505-members-fill-a-relay.md). Planning a histogram may take a million steps, and beyond them it gets no window.
The command line spells out control characters (`TerminalText`).

**Test.** `SharedLimitTest`, `ZoneLimitTest.oneTokenCannotTakeAllTheRoom`, `HistogramPlanningTest` and `AnswerTextTest.aServersLabelsCannotWriteEscapesToTheTerminal`.

**Cost.** None that was measured.

**What is left.** One server's keys can use up the time of the token that selects it (`SlowQueriesTest.aServersKeysCostNoQueryThatDoesNotSelectIt`). [SECURITY.md](../SECURITY.md#what-is-not-defended) lists the other ways that remain,
which have no tests: the rate of requests and handshakes with no token, a relay's budget for series, one long search, the shared history, and a zone that is made to resend.
