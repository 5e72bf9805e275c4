# Bug 2481: a rule is charged to a token that has the same rule for other servers

Found by an independent test of the fix of bug 2322.

**How it showed.** One token had `sum by (i) (lag{team="a"}) > 118`, and another the same with `team="b"`, a label of servers. The first overfilled the report of the second's server, and the second's alert was `over_limit`. Without the first's rule it stayed bounded. The first advice for bug 2322, to add `{team!="none"}`, failed in the same way.

**Cause.** Matchers on servers' labels choose a subject's members, and are no part of its expression. A relay keeps one token for each expression (`Columns.tokenById`).

**Fix.** A relay keeps the servers of which each token needs an expression (`Charges`). Each server charges it to just the tokens that need it there, by the rule of [bug 2322](bug-2322-aggregate-charged-to-a-former-token.md).

**Test.** `SharedAggregateTest.itIsNotChargedToATokenThatNeedsItOnlyOfOtherServers`.

**Cost.** A relay keeps a bit for each server and token, for each expression that several tokens need.
