# Bug 2322: an alert was charged for good to another token that once had the same aggregate

**Partly open.** While two tokens need the same aggregate, servers charge it to the first, whose excess can make it `over_limit` for both. A server that is cut off, or changes relay, just as the first gives it up goes on doing so. Add a matcher on a label that no server or series has, such as `{only_for!="me"}`, to have an aggregate of your own.

Found by an independent test of teams that share a cluster.

**How it showed.** One token put a query, another put the same, and the first deleted its own. The first then overfilled the server's report, and the second's only alert was `over_limit`.

**Cause.** `ZonePlan` kept the token that first needed a subject, and a relay ordered an expression again only if its agent took it for a question.

**Fix.** Each full plan passes the subjects that their tokens have left to a token that needs them. The relay orders an expression whose token has changed in reply to each of the agent's next four reports (`TokenChanges`).

**Not chosen.** To charge a shared aggregate to the token with the fewest members would let a token with a few huge queries adopt others' aggregates, and blind them. A whole fix would give each set of tokens that share an expression a share of its own, and have reports confirm the charges. It has not been tried.

**Test.** `SharedAggregateTest.itPassesToTheTokenThatStillNeedsIt`. `itPassesThoughSeveralOrdersInARowAreLost` and `itIsNotChargedToTheFirstAloneWhileBothNeedIt` are expected to fail.

**Cost.** A pass over the subjects every sixth beat, and four datagrams to each server for a change. Agents before version 11 keep the first token.
