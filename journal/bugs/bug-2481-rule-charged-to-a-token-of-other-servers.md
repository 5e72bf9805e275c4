# Bug 2481: a rule is charged to a token that has the same rule for other servers

**Open.** Where two tokens have the same rule, each for its own servers of a zone, all those servers charge it to the first, whose excess can make the second's alert `over_limit`. Add a matcher on a label that no server or series has, such as `{only_for!="me"}`.

Found by an independent test of the fix of bug 2322.

**How it showed.** One token had `sum by (i) (lag{team="a"}) > 118`, and another the same with `team="b"`, a label of servers. The first overfilled the report of the second's server, and the second's alert was `over_limit`. Without the first's rule it stayed bounded. The first advice for bug 2322, to add `{team!="none"}`, failed in the same way.

**Cause.** Matchers on servers' labels choose a subject's members, and are no part of its expression. A relay keeps one token for each expression (`Columns.tokenById`).

**Fix.** None has been tried. The token would have to be kept for each server too.

**Test.** `SharedAggregateTest.itIsNotChargedToATokenThatNeedsItOnlyOfOtherServers` is expected to fail.
