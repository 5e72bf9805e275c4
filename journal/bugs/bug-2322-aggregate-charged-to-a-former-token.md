# Bug 2322: an alert was charged for good to another token that once had the same aggregate

Found by an independent test of teams that share a cluster.

**How it showed.** One token put a query, another put the same, and the first deleted its own. The first then overfilled the server's report, and the second's only alert was `over_limit`.

**Cause.** `ZonePlan` kept the token that first needed a subject, and a relay ordered an expression again only if its agent took it for a question.

**Fix.** An expression is charged to the set of tokens that need it, and each set has a share of its own (`TokenSet`). That share holds only what all of them need, so none can overfill it alone.
An agent takes a set's number for one more token, so no message has changed. A token joins a set when its query is put, and leaves at the next full plan.

The relay orders an expression whose token has changed in reply to each of the agent's next four reports. Where tokens compete, it also reminds the agent of every charge after five reports, and then at doubling intervals (`TokenChanges`). That covers lost orders and a change of relay.

**Not chosen.** To charge a shared aggregate to the token with the fewest members would let a token with a few huge queries adopt others' aggregates, and blind them. To have reports confirm their charges would cost bytes in every report, and do nothing for agents that are already installed. [Later they did](../lighter-relays.md), since the reminders cost more.

**Test.** `SharedAggregateTest`.

**Cost.** A pass over the subjects every sixth beat, and four datagrams to each server for a change. A reminder orders 16 expressions for each report, and there are about 15 in the day after a change. Tokens that share aggregates have more shares together than they had, which makes each share of a full report smaller. Sets' numbers [often collided](bug-2711-large-sets-of-tokens-share-a-number.md) at first. Agents before version 11 keep the first token.
